# The independent promise check of release 0.5

A model that wrote none of the product listed the promises, recorded what clients sent and received during faults, and
checked those records. It did write the harness's external faults, evaluators and final probe. This first pass covers
commits from 6f156362 to 3920d45b. A second model, which wrote none of the code, [repeated the run on separate machines](#the-repeat-on-the-final-code)
at ad758343. **Neither found a broken promise.** [promise-check.md](promise-check.md) has the earlier passes.

## Evidence

| Name | Runs | Result |
| --- | --- | --- |
| *Machines* | `targets/national-faults.toml`, once at 224c9286 | [Below](#on-separate-machines) |
| *Repeat* | The same, once at ad758343, the final code | [No violation](#the-repeat-on-the-final-code). It confirms each verdict that cites Machines; the figures there are those of the first run. |
| *CI* | `.ci/run` at fd089de8, which lacks only cc163ed8, a check of local paths | Every step passed. |
| *Rehearsal* | The same with 3,000 units in network namespaces, SIGKILL and blackhole routes; twice | No violation, all saved. A third run without the partition gave 16 violations, as it must. |
| *Features* | `faults/features.toml` in virtual time: two tasks, `adam`, weights, metrics, tenure, evaluators, two hostile depots, a join, a removal, two power losses | No violation, all saved, 25 models recomputed, three candidates released with all honest verdicts. Its first version had too few rounds for a decision, which the harness reported. |
| *Random* | `TestRandomSchedulesWithFeatures` with seeds 970001 to 970012 at 1a179910, and 13 of `TestRandomSchedules` from 971001 to 971016 at 224c9286; the others were stopped for time | 14,816 receipts and 723 recomputed models. One run failed, on [an expected outcome](#finds). |
| *Cases* | 131 reproductions of the bugs of release 0.3 at 6f156362, and eight from reports of other systems at 224c9286 | [136 pass](#cases), and the setup of three fails. |
| *Seeded* | Wrong records in the tests of `internal/bench/history` | Each is detected. Those for tenure, the optimizer state, weights, a frozen base and a replica missing from a disk are new. |

## Verdicts

*Kept* means that a record of this pass shows it. *Tests* means that only the project's own tests cover it. CI runs those, and they
passed.

| Promise | Verdict | Evidence |
| --- | --- | --- |
| **The six [guarantees](../docs/guarantees.md)** | | |
| A receipt proves a block with n − f signatures, and its update is in the manifest | Kept | Machines: 33,756 receipts |
| Content survives two lying holders, a lost disk, and the power loss of all depots | Kept | Machines: each audit read every blob, and the honest disks held all 81,179 retained replicas |
| One chain; no block disappears; no client's height decreases | Kept | Machines: 653 blocks, 1,209,587 heads. Random, Features. |
| Models are bit-identical, and exclusions are named | Kept | The checker's own arithmetic in Random and Features; the audits in Machines. Other architectures: external tests. |
| A client detects forged, stale and corrupt answers | Kept | Machines: 210,000 such answers, none accepted. Rewrites with five keys: tests. |
| Without a quorum nothing commits, and rounds resume by themselves | Kept | Machines, with [three reports](#the-three-violations) that the fault plan caused. Rehearsal, Random. |
| All agree on the cutoff, and a round below `min_updates` is void | Kept | Random |
| No process is needed for progress | Kept | Random; Machines |
| Rounds fit their period | Kept | Machines: at most 66 of 120 s, with the outage |
| 5,000 returning units verify 100 rounds cheaply | Tests, for few units | CI bounds the cost of one unit, and runs a scenario with ten. It does not run `catchup.toml`. |
| Retention expires nothing early; full and damaged disks lose nothing | Kept | Random; cases D, H, V |
| A restored, wiped or restarted validator never contradicts a vote | Kept | Random; Machines |
| Proposals need their authority, commit once, and are followed from the genesis | Kept | Random; cases V, H |
| **New in this release** | | |
| Notices: a unit accepts only a head that extends its own, and compares f + 1 depots after an absence | Kept; the comparison: tests | Machines: 388,000 check-ins a round beside false datagrams. A response never exceeds its request: tests. |
| Invitations: hostile or restarted stores cannot keep a unit from its round | Kept | Machines: every update was saved. Replayed and forged tokens: tests. |
| Prefetch gives only the committed copy, also after a rollback or a replacement | Kept; after those: tests | Machines: 12,000 prefetches a round. For units, the checker sees the hash that they verified. |
| Tasks have disjoint samples, and their own outcomes and retention; one void or overdue task spares the others | Kept | Random, Features, Seeded. The checker's task rules were not written independently. |
| A frozen base is named by each model version, stored once, and repaired | Seeded; tests | No scenario has one, and the final probe does not request it. |
| A delayed replacement takes effect in its announced round | Seeded; tests | CI passed `delays.toml` of the whole-system simulation, under the promise check. |
| `adam`, `yogi` and weights are bit-identical, and their state follows rollbacks | Kept | Random, Features, Seeded |
| Metrics are in range, and their statistics are recomputed | Kept | Random, Features, Seeded |
| A release needs f + 1 approvals; an evaluator has one verdict; f hostile ones block nothing | Kept | Features: two evaluators sent both verdicts at once. Seeded. A rejected model: tests. |
| A sample follows its tenure | Kept | Random, Features, Seeded. The checker takes `window_resets` from the state. |
| 4 to 16 depots have their own thresholds | Kept for 4 to 8; above: tests | Random, Features |
| A depot joins or leaves without a lost blob | Kept | Random reads every blob with each set of f depots stopped. Features. |
| Repair restores every replica of a lost disk | Kept | Machines: 43 s, during a round. Random and Features read all honest disks. |
| An archive in S3 is whole after a kill or beside a second writer | Tests; external tests | Only the latter have an S3 server. |
| **The rest of the manual** | | |
| Audits, exit codes and archives | Kept where a case exists | Cases D6 to D9, V2 to V10 |
| Status, readiness and alerts | The same | Cases V4, V15 to V18 |
| Limits on anonymous and hostile clients | The same | Cases G, H1 to H3 |
| Units: forecasts, releases, damaged files, traffic limits | The same | Cases U, H4, H5, H13 |
| One noisy value per hour | The same | Cases N |
| Sensor files are read right or refused; trainers and simulation | The same | Cases M |
| Upgrades, installation, the explorer and the Go packages | Tests; external tests | The latter have the earlier releases, the installation and the browsers. |

## On separate machines

The question: does a saved update, block or model disappear when more than f depots, or all, really lose power at
National's size? One machine can neither drop a page cache nor hold that fleet. Seven depots had 8 cores and 1,000
Mbit/s, 20 ms from each other and from seven load machines and the observer. The run took 14 minutes.

| Round | Faults, beside two hostile depots from the second round | Saved | Last receipt, s | Publication, s |
| --- | --- | --- | --- | --- |
| Warm-up | Three lose power during the uploads, for 4 s | 8,408 of 8,408 | 59, with the publication | |
| 1 | All seven during the uploads, for 8 to 11 s; three 0.25 s after the deadline, for 10 to 13 s | 8,465 of 8,465 | 47 | 14 |
| 2 | One loses its disk during the uploads | 8,398 of 8,398 | 46 | 0.6 |
| 3 | A 4-3 partition of 16 s during the uploads; all seven lose power 0.25 s after the deadline, for 30 s | 8,389 of 8,389 | 32 | 34 |

Commits resumed 2 to 11 s after each outage. The unsynced logs of the depots have ranges of zeros, so the power
losses did drop data. The final probe finished.

### The three violations

The report has three `stall` violations, so this run is no formal pass. The fault plan, not the product, caused them. Its
steps ran late, so the partition began 10.1 s after its declared start, where the checker allows 8 s. The three blocks have times
of 9.1 to 9.7 s. The next has 26.4 s, which is 0.4 s after the heal. The last power loss also came 27 s after the pause
of the daemons, which makes it a weaker test than the other three, at 1 to 8 s. The plan's waits now start earlier; no limit changed.

## The repeat on the final code

The question, the machines, the scenario and the limits are those of the first run. The commit is ad758343, and the fault
plan has the earlier waits. The run took 13 minutes and 27 core-hours. **The report has no violation, and the final probe
finished.** The local runs of the first pass (Rehearsal, Features, Random, Cases) were not repeated.

| Round | Faults, beside two hostile depots from the second round | Saved | Last receipt, s | Publication, s | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| Warm-up | Three lose power during the uploads, for 4 s | 8,401 of 8,401 | 50 | 0.8 | 3.8 |
| 1 | All seven during the uploads, for 4 s; three 0.25 s after the deadline, for 4 to 5 s | 8,454 of 8,454 | 48 | 1.1 | 7.0; 5.2 |
| 2 | One loses its disk during the uploads | 8,457 of 8,457 | 36 | 0.7 | 40 |
| 3 | A 4-3 partition of 24 s during the uploads; all seven lose power 0.25 s after the deadline, for 4 to 7 s | 8,366 of 8,366 | 41 | 15 | 1.5; 11 |

The checker read 715 blocks, 1,215,147 heads and 33,961 receipts. The three measured rounds passed their audits, and the
five honest disks held all 80,102 retained replicas. All 15 hostile behaviors took effect, with 230,000 forged, stale or
corrupt answers. The partition took effect 0.9 s after its declared start. Each power loss began within 0.7 s of the pause of the
daemons, and the logs of all seven depots have ranges of zeros.

The run does not show two things:

- **The power loss of three depots in round 1 missed its phase.** Depot 1 had attested the model 0.13 s before the pause, and the
  publication was shorter than the outage. Only the first run has that fault during a publication.
- Each power loss was shorter than the 8 s that the `stall` check allows, so only the partition tests that nothing commits without a quorum.

### The last changes of checks

The second model read these, and ran no test.

| Change | Verdict |
| --- | --- |
| 5e325b42: the checker accepts the download of a delayed copy | Accepted. It permits one hash, that of the signed proposal's 8-bit copy, in the one round in which its own count of the delay is zero. A test requires a violation one round earlier. The record does not mark prefetches, so any client may download that copy in that round. A committed update must still name the round's base model. |
| 5e325b42: `add_task` in scenarios copies the released model of `default` | Accepted, with less coverage. The old proposal named a source that never had its weights, which stores must refuse. No fault scenario now stages a file for a new task, or starts one from weights of its own. `replace_model` still stages files beside faults, and tests without faults add tasks from files. |
| 8e0e9854: the test of false queues drops datagrams before the first sync | Accepted, but narrower. The bound of 2 s and all six cases remain. The old setup sometimes had honest stores that answered a datagram and then fell silent, which may cost three failover timeouts by design. Other tests have such stores, but not beside a false queue. |
| da27fd5d: `TestScenariosAtTheirStatedLimitsOfDescriptorsOnFourCores` replaces `TestOpenBugHighestLoadSavesLessThanThePeak` | Stricter: the same file and cores, and no excused violation. As before, `make slow` runs it, and CI does not. |
| 7e00ddbc: a restarted store's invitation may overtake its confirmation | Slightly weaker: the test also passes without a confirmation. The tests of `store/notices` still require one. |

## Finds

- Seed 971006 has a void round that its scenario expects to aggregate. A `replace_model` beside hostile stores took 34 s, or 11
  periods, which matches the wait of 30 s for the last stores. Two `abandon_round` proposals queued behind it, and hit that round. The seed is unchanged.
- On separate machines, one of 20 restarted readers, that of a hostile depot's machine, finished following the ledger 60 s after the others. It
  started during the last outage. The cause is not isolated.
- The report's limit counts depots with any recent fault as absent, so it means nothing in that run.

## Changes of the harness

| Problem | Choice | Rejected |
| --- | --- | --- |
| A power cut from outside cannot hit a publication of one second | The harness pauses the daemons at the instant, and the cut follows within seconds. | Times by the clock, which the first run shows to drift by 10 to 27 s |
| The checker reported every fault from outside | Faults with `external`, whose start and end the machine records | Accepting any restart as a fault, which would excuse crashes |
| The final probe left up to 1,352 replicas unrequested | Its minute limits only repetitions, and each depot has its own requests. | A longer timeout, which gives a store more time to recover |
| A store relays a replica that it lacks | `checks.all_replicas` reads the disks, in about 5 s for 16,000 replicas. | Requesting all: 13 GB, and still relayed |

## Cases

Seven cases needed a copy with a new setup and the same check. Four sensor files now need their declaration, and three
scripts that give a unit another sensor need `train_on_earlier_readings`. The triggers of two more are refused, as in 0.4.0, and one needs Python 3.14.

## Changed tests

| Change since 0.4.0 | Verdict |
| --- | --- |
| `countHeadRequests` counted by path, so a notice over TLS passed as plain | Weaker. Restored; the tests pass. |
| Four tests of postponed comparisons were deleted with that mechanism | Their replacement requires no handshake at all. Its check that no connection remains is restored. |
| A check-in during a late publication may make four requests instead of one | A real cost of notices: three more small requests, and no handshake |
| Fault scenarios moved to virtual time | Stricter: unreduced, with their stated recovery limits instead of 120 s. The five with such limits still run as real processes; six others no longer do in CI. |
| `connections_test.go`, `freshness_test.go`, the past copies | Renames and refactoring |
| 6f156362 withholds block 1 from feeds; f6d4b954 starts one notice service | As strict. They fix the fixtures, and change no assertion. |
| The raw-data page accepts a loss below 0.65 instead of 0.60 | Accepted. The initial model has 0.693, and that of round 2 has 0.617. |
| The turnover of a tenure may exceed its mean by a standard deviation | Accepted, but loose: at a tenure of 16, it allows 9.4% for 5.6%. |
| `docs/guarantees.md` | No promise is weaker with the defaults. The new caveats concern `adam`, `yogi`, tenure and changes of depots. |
| `attest_barely` | `attest_small_barely` now stays within the lag of small replicas. In one small run each, the second round's median receipt took 0.58 s without faults, 0.65 s with the former and 0.70 s with the new one. `default-barely.toml` keeps the former. |
| `endless_queue` drops its answer for a unit without tokens | Unchanged. Stores now derive tokens for every open round, so that needs an overloaded store. |
| `bytes_per_period` in virtual time | It did omit what depots send. Fixed; earlier figures from virtual time count only the units. |
