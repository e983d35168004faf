# Open leads

These bugs, regressions and untested cases are open. The subjects, and the entries of each, are in order of severity.
*Reproduced* means seen in a test or a run, *read* means derived from the code and not run, and *known* means a
limit of the design or a missing feature. Paths that begin with `store/`, `unit/`, `validator/` or
`evaluator/` are in `internal/daemons/`, `flow/` is in `internal/network/`, `cli/` in `internal/commands/`, and
`bench/` in `internal/`.

## Overload and thin links

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| With seven stores on one core, the second round of 5,000 saves 27 to 42% of the peak. With much stolen CPU time, the next light round, `outage.toml` and `descriptors.toml` also lose updates. | `client/invitations.go`, `flow/admission.go` | Reproduced; see [overload-waste.md](overload-waste.md#what-stands-in-the-way). |
| On four cores, the rounds after a restart open 14 to 27 connections per unit, and `scenarios/overload/restart.toml` fails. | Not isolated | One run, before restarted stores had tokens |
| On a thin link, the first round invites all units before the pacer has measured the link. It saves 184 to 200 of 460, against 205 to 236 in the next. | `flow/link.go` | Reproduced with `scenarios/overload/link.toml` |
| On a slow disk, a store admits about 70 uploads at the opening. Those under way at the deadline are lost, and delay the publication by 1.7 s. | `initialCredit` in `flow/limits.go` | The loss is reproduced with `scenarios/overload/disk.toml`; the cause is read. |
| Depots on thin links beside two throttling depots save 22% of the updates without prefetch and 32% with it, at 14 to 23 connections per unit. The warm-up round without faults took 100 s for about 100 MB. | Not isolated | Reproduced in virtual time, before invitations existed: 6,000 units, 600 sampled, 1M parameters, a period of 60 s, 8 Mbit/s per depot. |
| In the round after an outage, unsampled units use 276 to 323 MB (21 to 25 KB each) against 34 MB without one, and the round takes 14 to 22 s against 5. They repeat padded datagrams at three depots, and open connections once the recovery outlasts 15 s. | `client/notices.go`, `client/routes.go` | Reproduced with an outage of 14,500 units, as in `scenarios/overload/outage.toml`. |
| In a link-bound round with two throttling depots, honest entry stores cancel 650 of 3,640 replica offers, up to 15% of their replica bytes. | `store/replication/` | Reproduced in virtual time with Storm at a thirtieth. |
| A unit whose first store stalls its upload enters the honest stores' queues at their end, and the second hostile depot invites it first. In Storm and Tasks, the p99 from last byte to receipt is therefore 8 to 10 s, and the round ends 1 to 2 s after the honest queues are empty. | `client/openings.go` | Traced in Storm; see [phase-tables.md](phase-tables.md#the-tail-of-storm-belongs-to-the-load-machines). |
| Storm's first measured round has 12,000 to 51,000 failed requests, nearly all of prefetches during the warm-up round. | Not isolated | Four runs at full size |
| **Regression.** On one machine, the first measured round is the slowest: 2.2 to 2.45 s in Default and 7.0 to 7.3 s in `full.toml`, against 1.4 and 5.5 s for the third. The median worst round is therefore longer than that of 0.4.0 and of the baseline. | Not traced | Three alternating runs each; see [release-0.5-targets.md](release-0.5-targets.md#on-one-machine). |
| With 10 and 16 depots, the round in which f consecutive depots turn hostile takes 3.9 s, against 2.4 to 2.6 s afterwards. | `validator/engine/lateleaders.go`, not traced | One run each; see [phase-tables.md](phase-tables.md#depot-counts). |
| The final probe's request for a model timed out, which gave two `content` violations. | Not isolated | One run of `national-reduced.toml` at a load average of 150; seven later runs passed. |
| Invitations have no feedback at an opening, so the first overloaded round has up to 2,200 expired downloads. | `store/notices/invitations.go` | Reproduced |
| On a saturated core, the pacer takes the delay for a link's queue, so most downloads count as excess. | `flow/controller.go` | Seen in counters |
| With 200 concurrent lists of 1 MB on the `POST` routes for the fleet's readiness, none finishes within 60 s, and the store's memory rises from 120 to 342 MB. Rounds are unaffected. | `store/server/unitreports.go` | Reproduced on a devnet |

## Invitations

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| An on-path party that answers a request before the store does can send `StatusUnknown`, which has no tag. The unit then opens a long poll. | `client/invitations.go` | Known |
| A store that has answered datagrams and then drops them costs each unit three failover timeouts once, in a download or a poll, before it is asked over TLS. Beside two hostile depots, the unit sees the opening 10 to 11 s late at a period of 300 s, and about 3 s late at 10 s. Without invitations there was no delay. | `renewInvitation` in `client/openings.go`, `client/routes.go` | Reproduced |
| The request kinds 3 to 5 and the ALPN prefix are cleartext, and samples are public. An observer of an address identifies its unit by intersecting about five samples, with 20,000 units and a tenth sampled. Transfer sizes allowed that in 0.4.0 too. | `client/invitations.go` | Read |

## Hostile and slow sources

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| Two hostile depots claim segments of an upload whose only honest witness is down or has lost them. The unit declines all other depots for a third of the time left, 100 of 300 s, and then saves its update. A unit that needs the other two thirds would lose the round. The claims resemble those of two busy honest witnesses, so only a shorter timeout helps. | `wouldWasteSegments` in `client/upload.go` | Reproduced; see [below](#reproductions). |
| Three slow depots in a first transfer of 1 MiB or more, or in two large transfers in a row, establish a low rate. A hostile depot just above it then keeps the unit, until the rate has doubled. It also keeps any transfer below 1 MiB: 262 KB take 8.7 s at 30 KB/s. | `flow/race.go` | Reproduced; see [stragglers.md](stragglers.md#a-tentative-rate). |
| A link that slows tenfold costs at most 4 s and three changes of source, once. With downloads of 58 KB at 0.5 Mbit/s the old rate stays, and each download changes its source once. | `flow/race.go` | Reproduced; see [below](#reproductions). |
| Two hostile depots that throttle downloads to just within three hedge delays keep them. A round of Default then takes 2.1 to 2.3 s. | `flow/race.go` | Reproduced in virtual time; see [burst-consensus.md](burst-consensus.md). |
| A small upload at a throttling entry depot is repeated after 250 to 770 ms, not after a few measured round trips. The delay also covers a slow uplink, which small uploads never measure. | `flow/race.go` | Known |
| A reader that started during an outage of all depots, beside two hostile ones, finished following the ledger 60 s after the others. | Not isolated | One of 20 restarts on separate machines; see [promise-check-0.5.md](promise-check-0.5.md#finds). |
| The health query has its own fan-out instead of `hedge.AskAll`. | `store/query/health.go` | Read |
| While disks limit a store, a compromised unit that sends nothing holds the write time of one blob, once per round at each entry store. It so takes up to n times the disk time of an honest unit. | `flow/replication.go` | Read; `TestLeaseLastsAsLongAsSlowDisksNeedForTheBlob` shows the cost at one store |
| If honest stores report queues beyond the deadline, a depot that serves the download and stalls the upload costs that unit its update. | `client/openings.go` | `TestUploadSkipsStoresWhoseQueuesOutlastTheDeadline` |
| A hostile store that keeps confirming its queue holds an urgent download that all honest stores refuse, until its context ends. | `client/download.go` | Read; reproduced and fixed for configs |

## Changes of depots

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| A hostile depot that answers probes blocks the release of a removed depot until it is replaced or removed. It never reports a complete handover, or omits `lost_depots`, so that the substitutes of a lost depot do not count. | `internal/network/diagnosis/handover.go` | Known; see [verified-handovers.md](verified-handovers.md#what-remains). |
| A client counts each known address as one depot. If the DNS names of several removed depots resolve to one hostile store, it supplies several of the f + 1 heads. The manual forbids that, but nothing checks it. | `client/discovery.go` | Read |
| A unit with state that knows fewer than f + 1 running depots refuses to sync until it has `mirror_urls`. | `client/discovery.go` | Known |
| A validator's support needs its store's feed, but not its models. A large frozen base can still be downloading when the depot joins, and its store counts as a fault until then. | `validator/engine/upgrade.go` | Read |
| A release is derived from the current reports. After the loss of a disk within 30 days of it, `status` calls the removed depot "not released" until the repair ends. | `cli/statuscmd/depots.go` | Read |
| `status` judges key rotation only against the last committee with a lower f, and cannot know whether old keys were destroyed. | `cli/statuscmd/depots.go` | Known |
| A removed store tries to fetch and recompute each new model, and logs warnings, until it is stopped. | `store/modelsync/` | Reproduced |
| No test has a handover at full size, in which each store reads all its files once. Floods of compromised units reach only the depots of the genesis, and the exhaustive models have a fixed committee. | | Untested |
| While a depot joins, the stores log warnings that it is unreachable, with "path requires a client certificate". | `store/peers/` | Seen in two networks; no effect on rounds |
| A waiting change adds up to n entries of support per round to `proposal list`. | `validator/engine/upgrade.go` | Read |
| The read of all files after a change saves no cursor, so a restart repeats it. A store's new address causes that read too. | `store/repair/handover.go` | Read; unmeasured at full size |
| A lost current model keeps a handover incomplete until it is found or replaced. | `deferredFiles` in `store/repair/verdicts.go` | Read |

## Evaluators, optimizers and metrics

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| With 30 random validation stops, the attack `hubs` still gets a release with 1.93 times the best earlier loss. Nothing warns that an evaluator lacks busy stops. | `evaluator/` | Measured; see [evaluators.md](evaluators.md). |
| After a change of the data, the one release that an evaluator keeps is no longer the best earlier one. Releases then reach 1.21 times the best loss under attack, and 1.16 without. | `evaluator/review.go` | Measured |
| An evaluator that has lost its data directory compares with the released model, which permits one more step of 2%. | `evaluator/review.go` | Known |
| Stores do not attest `force-release`, so only `proposal show`, `submit` and the auditors compare its hashes with the summaries. An edited one needs a quorum of operators. | `ledger/governance/staging.go` | Read |
| A `--max-example-count` far above the real counts gives weights near zero, and the divisor's minimum then makes the steps tiny. Rounds count as aggregated, and neither `status` nor the explorer shows weights. | `protocol/optimizer.go` | Read |
| `--max-example-count` is accepted with masked counts, which keep under a third of the gain and much of the harm. | `cli/netconfig/parameters.go` | Measured; see [weighting.md](weighting.md). |
| The default rates of `adam` and `yogi` are unmeasured with a full cohort and sliced updates, and the optimizers of `tools/cohort_study` have never run. With 2M weights, `1bit` and 8 sampled, `adam` was 2.7% behind `sgd` at round 60; four times the rate closed the gap. | `internal/learning/aggregate/optimizer.go` | One seed |
| A trainer that writes a literal NaN as a metric writes invalid JSON, and loses the round. The Python package writes null. | `internal/learning/trainer/command/result.go` | Known |
| The suspect report ignores weights. | `internal/learning/suspect/` | Read |
| An evaluator never deletes the directory of a removed task, or the frozen base of a replaced model. | `evaluator/review.go` | Read |
| An evaluator runs the trainers of all tasks at once, and writes the model file three times per stop. | `evaluator/validation.go` | Read; unmeasured above 2M parameters |
| `ComputeMetrics` adds 53 to 73 ms to the cutoff block, with 30,000 updates and 16 metrics. | `internal/ledger/round/metrics.go` | `BenchmarkComputeMetrics` on a loaded machine |
| `fedledger metrics` cannot read an archive, which has the blocks but not the objects with the statistics. It needs one request per round: 470 rounds took 1.8 s at 50 ms. | `client/metrics.go`, `audit/replay.go` | Known |
| The explorer's series repeats each metric's declaration in each point: 3.2 KB per point with 16 long names. | `store/query/summaries.go` | Measured |
| A `client.Client` with a unit key cannot download the optimizer state of `adam`, which exceeds its size limit. | `client/content.go` | Known |
| `run_flower_client` imports torch through its package, also for a NumPy client. | `python/fedledger_trainer` | Known |
| The evaluator's systemd files have not run under systemd. | `deploy/` | Untested |

## Large models

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| With several stores per depot, each keeps its subtotal in memory, and that of each sibling that it replaces. | `store/publication/total.go` | Read |
| A damaged temporary file of a complete sum or a prefix is not rebuilt. The store then needs a sum or total that three others have signed. | `store/publication/` | Read |
| At 205M parameters, one assembly or extension of a sum runs at a time, and keeps its slot while it fetches blobs, so a slow holder delays the others. | `store/publication/` | Read |
| After its partition, one depot logged "round is incomplete round=0", and "recomputing a model that no peer serves" for round 3. | Not isolated | One run with 205M parameters |
| `proposal create` checks disks and traffic limits only for a proposed model. It omits changes of parameters (a switch to `adam`, a larger sample), the retention, and units with exact models. | `governed/check.go` | Known |
| The run with 205M parameters predates the limit on the memory of sums, so the goal of 3.0 GB per store is unconfirmed. | `store/publication/` | Unmeasured; see [sum-memory.md](sum-memory.md). |

## Frozen bases

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| Only the explorer shows the round in which a delayed change took effect or was dropped. `proposal list` does not, and `status` announces an invalid one until it is due. | `commands/cli/statuscmd/delays.go` | Known |
| A holder of f + 1 signatures and a public base can evict the operator's upload from two addresses, because only two bodies above 64 MiB fit the limit on signed bodies. | `network/transport/httpserver/buffers.go` | Read |
| Frozen BatchNorm layers of a PEFT model keep their pretrained statistics, although `model.train()` changes them locally. Statistics beside a frozen weight whose names lack `running_`, `moving_` and `ema_` are frozen without a message. | `python/fedledger_trainer` | Known |
| Without a frozen base, the file of `model get` has the ledger's hash and so no marks. `genesis create` and `add-task --model` need `--freeze` and `--lookup-table` again, as the manual says. | `cli/readcmd/model.go` | Read |
| `load_model` refuses PEFT's `adapter_model.safetensors`, whose names lack `.default`; the manual has the conversion. `--model` with a directory of `save_pretrained` says only "is a directory". | `python/fedledger_trainer`, `cli/proposalcmd/model_file.go` | Known |
| The expiry of a base by its own task's retention shares the check of model files, but has no test. | `GetFrozenPiece` in `client/frozenbase.go` | Untested |
| On a slow link, the download of a delayed base sometimes stops for up to 0.7 periods. All of 96 runs still finished within the default delay, some in its last round. | `unit/background.go` | Reproduced |

## Tasks

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| While `default` is overdue, changes of the network's parameters (the period, `write_quorum`, `aggregation_timeout`) wait with it. | `internal/ledger/chain/tasks.go` | Read |
| A higher `sample_size` or a lower `round_interval` samples units that no round has announced, once. They check in during the second half of that round, and may miss it. | `internal/ledger/chain/sample.go` | Read |
| If `FindSampledTask` fails until the deadline, the unit records no outcome for that round. | `contributeIfSampled` in `unit/round.go` | Read |
| A hanging evaluation can cost another task one round per retry; retries back off to 64 rounds. A preempted download stays in memory for each task. | `unit/background.go` | Known |
| A report has at most six architectures of all tasks together, and one last failure without a task. A unit with more counts as not ready for the others. | `unit/report.go` | Known |
| `[tasks.NAME]` without `trainer_command` takes the top-level trainer, also for an experiment whose source is another task. | `unit/task.go` | Known |
| Abandoning one task while others are open does not close its round before the cutoff. | `internal/ledger/chain/tasks.go` | Known |
| An eligible list is fixed, so it lacks the new key of a swapped unit. A fraction is a range of the first two key bytes, so whoever generates a key chooses its arm. A tie at the limit leaves a sample one unit short, with probability (eligible units) / 2^31 per draw. | `internal/ledger/chain/sample.go` | Known |
| A network has 1,024 task names in its lifetime, and the name of a removed task is not reusable. A release tag has 16 bits, so an unsampled unit misses one change in 65,536 until the next change or its next sampled round. | `protocol/` | Known |
| Snapshot sync copies the pages of an eligible list only when it fills the gap behind the snapshot. | `internal/ledger/ledgersync/` | Known |
| `Task.LoadView` makes three serial requests, and not to the depot that has invited the unit, which can cost a connection. `downloadInStripes` loads the view again for each download, in about four round trips. | `client/task.go`, `client/stripes.go` | Read |
| Blobs of different sizes in one batch are fsynced one size after another. | `writeBatch` in `store/blobfiles/batch.go` | Read; unmeasured with different schemas on a slow disk |
| With 16 tasks and metrics in `default`, one notice in 200 needs a second datagram: 1,366 bytes against a limit of 1,364. `adam` adds about 6 bytes, and evaluators up to 26. | `internal/ledger/notice/` | `TestNoticeWithMetricsFitsOneDatagram`; untested with all three, and with the tallies of real scoring |
| The explorer's fault list and a unit's missed rounds are per task. | `store/query/` | Read |
| `add-task --model` needs `--l2-bound`, and two arms of an experiment need `--sequence` to start together. | `cli/` | Known |
| A configured task for which a unit has no trainer is absent from its report, so stores may count the trainer of its source task as ready. | `unit/report.go` | Read |
| `status` lists 2 × `round_interval` summaries per task, up to 200,000. | `cli/statuscmd/` | Read |

## Tenure

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| With a tenure of K, entering units have copies that are K times as old, but the size of the patch cache and `assessDemand` do not scale with K. | `store/server/patches.go` | Read; the stores' CPU time with a tenure is unmeasured. |
| The history checker takes `window_resets` from the parent state, and checks neither it nor the longer wait of swaps. Both auditors check them. | `bench/history/` | Read |
| `audit --suspects` and the evaluators were not studied with overlapping samples. The K-fold minimum of scoring rounds has no test of its own. | | Untested |

## Patches and prefetch

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| Compromised units can use up the signed quota for bases older than 6 × units / sample rounds. Honest units with such bases then get whole copies. Anonymous encodings within the budget count against that quota too. | `countEncodedKeys` in `store/server/patchcache.go` | Read |
| With a full disk and 64 MiB of patches in memory, a further patch is served once and then counts as evicted. Beyond the public budget, its units get whole copies. | `store/server/patchcache.go` | Read |
| Units cannot prefetch a pending rollback, or a replacement without a delay. The next round costs each sampled unit nearly a whole copy: 16 MB instead of 3 at 21M parameters. | `client/prefetch.go` | Known |
| A pending download of the first model, a release or a candidate precedes the prefetch, and can cost a slow unit that round. | `unit/background.go` | Known |

## Consensus and receipts

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| With saturated processors, a burst has 46 to 53 blocks under the batch rule, against 23 to 31 under the former one. Median receipts took 1.1 to 3.0 s against 1.2 to 2.3 s, and depots 10.6 to 14.6 core-seconds against 11.9 to 13.5. | `validator/engine/` | Three alternating runs: 1,400 units, 10,000 parameters, a period of 10 s, four shared cores. The times are inconclusive at a load average of 60 to 185. |
| In National on 28 stores, the median receipt still waits 2 s, and the last follows the last byte by 1.3 s. | `validator/engine/`, not traced | One run with compact proposals; see [phase-tables.md](phase-tables.md#national-on-28-stores-and-storm). |
| An honest leader that missed a view stays late until a third quarter of a round has entries, which costs one message delay per rotation. | `validator/engine/lateleaders.go` | Read; it matches one of those runs, in which one block in six committed above view 1. See [tuning.md](tuning.md#consecutive-hostile-leaders). |
| A leader that proposes just inside the short timer is never marked as late, and adds 20 to 70 ms to the median. | `validator/engine/lateleaders.go` | Reproduced in virtual time |
| Two hostile leaders that begin to fail at the last update add 0.5 to 0.6 s to the round. | `validator/engine/shorttimer.go` | Calculated from a trace in the middle of a burst |
| After a stall, 8 of 9 first deliveries of a compact proposal lacked entries, which cost a further round trip. Repeated uploads probably give validators different certificates of one update. | `validator/compact.go` | Reproduced in virtual time: 4 depots, 3 blocks of 532 to 741 entries. The cause is not isolated. |
| A validator that lacks a further entry of a compact proposal when the answer to its request arrives gets no second answer. It waits for the repetition, or requests the whole block. That needs an eviction from the verification cache within one round trip, which a hostile validator can cause with valid variants of one certificate. | `validator/compact.go`, `validator/verifier.go` | Read |
| A slow validator signed its checkpoint 1.5 s instead of 0.5 s after the commit. Its ledger write had extra fsyncs, probably from Pebble's log rotation. | `internal/ledger/ledgerdb/` | One of five rounds, not isolated |
| A store that starts with an estimate of 200 MB/s for a link of 122 needs about five bursts to correct it, and overfills the queue meanwhile. | `flow/controller.go` | Seen at one of seven stores; reproduced in a fluid model |
| Views 1 and 2 allow a proposal no transfer time, and the timers never learn it. Large governance proposals, and blocks for peers of release 0.4.0, still fail twice on a full link. | `validator/engine/shorttimer.go` | Read |
| A restarted validator counts the surplus of updates from 0 until the next round. As leader it then waits for a forwarded update. | `validator/engine/` | Read |
| After a hostile leader, f validators can end the view of an honest one whose proposal takes 1.5 message delays longer than a vote. Its block commits a view later: in 303 instead of 229 ms with delays of 16 ms. | `consensus/tick.go` | Reproduced in the simulation with seven depots |

## Several stores per depot

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| Without a spare depot, and with a period close to the round time, uploads concentrate at a depot whose store has just returned, and rounds lose 4 to 15%. Its repair probably fills the incoming link. | `store/repair/` | Reproduced in virtual time before the repair planner: 4 stores, 20 Mbit/s, updates of 150 KB, a period of 16 s. The planner lost nothing at 20 s, and has not run at 16. |
| A store answers probes but hangs on requests for sums. With only f + 1 depots running, the model's certificate takes 10 or 20 s, by the store's rank. With n − f running, it is not delayed. | `store/publication/siblings.go` | Reproduced in virtual time with 7 depots of 4 stores |
| With about 15 uploads per store on thin links, units repeat transfers, and four stores are only 2.5 times as fast as one. | `flow/race.go`, not isolated | Reproduced; see [scale-out.md](scale-out.md). |
| One publication took 4.55 s, although the store attested in 0.3 s. The reader finished during the next round's downloads; the suspects are its handshakes and pieces. | `client/stripes.go`, `flow/admission.go` | Seen once, not traced |
| A persistently slow own validator delays a large depot's head by 250 ms once per 10 s. If all k stores leave standby because that validator's link is full, validators send (f + 1) × k copies again. | `store/localledger/standby.go` | Read |
| The failure of one store makes a unit avoid its whole depot for eight periods. | `penalizeSource` in `client/sources.go` | Read |
| A store opens up to 12 replica streams to each other store: 1,152 at 16 stores per depot. The probes of health, stored rounds and blobs ask every store. | `store/replication/outbound.go`, `store/query/health.go`, `store/repair/` | Read |
| Each store of a depot keeps all model files. | `store/modelsync/` | Known |

## Other depot counts

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| At 16 depots, hostile entry stores choose among 4,368 holder sets. The memory of running sums and the publication time are unknown at full size, with `worst_holders` and `int8`. | `store/runningsums/` | Unmeasured |
| A subtotal's path with more than about 2,600 holder sets exceeds the header limit of 16 KiB; the store should then repeat its sibling's work. | `store/publication/` | Untested |
| `viewsPerDoubling` is 7 and `proposedViewWeight` 3 at every count. From 10 depots, three consecutive hostile leaders can double the view timer, contrary to the comment. That costs only time, and max(7, n) would restore the bound. | `internal/ledger/consensus/limits.go` | Read |
| A notice needs two datagrams at 16 depots (1.5 to 1.7 KB), and sometimes from 10. | `internal/ledger/notice/` | Measured |
| `downloadFraction` and `unitDownloadFraction` are tuned for f = 2. | `flow/limits.go` | Untested at other counts |
| A proposal reserves 1,024 bytes for signatures, and 11 to 16 need about 1,100 to 1,600. The largest enrollments and task lists have about 850 KB, and so do not reach the limit. | `internal/ledger/governance/authorization.go` | Calculated |
| Many comments and pages give the thresholds of seven depots in words. | `cli/setupcmd/genesis.go` | Known |

## Repair

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| A store that restarts beside a stopped sibling copies that sibling's whole share, and is unready until it has or the sibling returns. | `coversOutages` in `store/repair/verdicts.go` | Known; see [repair-planner.md](repair-planner.md#a-restart-or-a-snapshot). |
| A change of depots that waits, as for a newcomer that never starts, adds up to n entries of support to `proposal list` in each round. | `validator/engine/upgrade.go` | Known |
| A throttling source can hold one fetch for 10 s plus 8 s per MiB, also in the open round. | `store/repair/fetch.go` | Read, unmeasured |

## Archives in object storage

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| An expired token, a failed renewal of credentials, or an endpoint whose name does not resolve ends a following writer with exit code 1. | `internal/platform/archive/bucket/service.go` | The first two are reproduced. |
| Archiving the task `second` from `testdata/golden-v5/task-archive` with `--first-round 58` lacks an object of round 57. An export exits with 3, and `--follow` keeps waiting. | `audit/` | Reproduced, not analyzed |
| A killed writer's late index can end its successor once with "another writer has extended". A restart continues. | `internal/platform/archive/writer.go` | Read |
| An export sends three requests per blob: a lookup, the write and a read. | `audit/source.go` | Read |
| A reader waits 60 s for a server that accepts connections and never answers. | `internal/platform/archive/bucket/` | Measured |
| A truncated model or object is reported as a hash mismatch, in Go with its size. | `client/download.go` | Known |

## Processor time of stores

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| The scrub of model files takes 9% of the stores' CPU time in a reduced Large. `checkContent` takes 6% in Default at half its size, mostly for the scrub. | `store/repair/`, `store/modelfiles/modelfiles.go` | Profiled |
| With a million units, garbage collection is 31% of a validator's CPU time. Each cycle scans the names of all units, and the heap has a sixth of headroom. | `daemon/memory.go` | Profiled in Storm, before the ledger's scrub paused longer |
| Each read of a packed blob stats and opens its pack, which is half of the scrub of small blobs. | `store/blobfiles/`, `vfs.SharedFiles` | Profiled in Storm |

## Tests and the harness

| Trigger and effect | File | Evidence |
| --- | --- | --- |
| The task rules of the Python auditor and of the history checker were not written independently of the ledger's, so their agreement is weaker evidence. | `python/fedledger_audit`, `bench/history/` | Known |
| `TestRandomSchedules` with seed 971006 has an abandoned round that must aggregate. Hostile stores delay the staging of a replacement by 30 s, and the generator allows later proposals only three periods of 3 s. | `bench/scenario/generate.go` | One run; see [promise-check-0.5.md](promise-check-0.5.md#finds). |
| No fault scenario stages a file for a new task, and no test has a store that answers and then goes silent beside a false queue. | `bench/scenario/`, `client/queueclaims_test.go` | Untested |
| No scenario has a frozen base or a delayed replacement, and the final probe requests no frozen base. | `bench/scenario/`, `bench/history/probecontent.go` | Untested under faults |
| The history checker may refuse a download of an idle task's base model. | `checkDownloads` in `bench/history/clients.go` | Read |
| The warm-up round of `national-28-stores-reduced.toml` was void, so the scenario has never passed. Both measured rounds saved every update. | `scenarios/targets/` | One run on six cores at a load average of 100 |
| No test runs a validator of 0.4.0 beside compact proposals, or stores of 0.4.0 beside new ones within a depot. | `validator/compact.go`, `internal/testing/e2e/rolling_upgrade_test.go` | The first is tested only by omitting the query parameter. One manual run of the second passed. |
| A hostile store of the harness can tag statuses only for units whose tokens it has derived. For the others, as under overload, `endless_queue` drops the response. | `bench/byzantine/notices.go` | Read |
| No test of invitations or notices fails if `waitForRoom` ignores `poll.hasRoom`. | `client/openings.go` | Reproduced by mutation |
| `make golden` reached the timeout of 120 s in `has_scored_release`. | `python/fedledger_audit/golden/generate.py` | One of two runs on three busy cores, not isolated |
| Scenario files cannot pause `default`, and have no round intervals. `task = "default"` in a fault is refused; omit the key. go-toml does not call `UnmarshalText` for string types, so each `TaskName` in TOML needs `ParseTaskName`. | `bench/scenario/` | Known |
| `fedledger-bench generate` and `transfersim` have only seven depots. `checks.all_stopped_pairs` tries every set of f depots, 4,368 at 16. | `bench/scenario/`, `internal/testing/transfersim/` | Known |
| A unit that checks in too late for its prefetch is reported with an old copy, even if that is recent: 1,210 units after an outage. | `bench/fleet/` | Reproduced |
| `devnet` has no flag for its first port. About 1,930 lines of the product exceed 120 columns, and no linter enforces that limit. | | Known |
| The server of conda-forge's TensorBoard 2.20 needs setuptools below 81. Its reader, which the test uses, does not. | `.ci/run` | Reproduced |

## Reproductions

**A failed witness.** In the package `client_test`, use `mockstore.RunInVirtualTime` with a model of
`5 * largeElementCount` elements. Store 1 gets `mockstore.NeverRespond()`, and store 2 is stopped. Store 0 gets a
fault on `/v1/uploads/` that reads the segments with `httpserver.ReadSegments`. At the start, and after each of the first
12, it calls `httpserver.WriteProgress` with proofs that `protocol.SignProgress` makes for the depots 0, 1 and 2. It
then discards the rest and blocks. Measure the duration of `Client.Submit`.

**A link that slows.** With the functions of `flow/stragglers_test.go`:

```go
// Repeat this download with the rate of the previous race as the known rate.
race, duration, _ = simulateTransfer(newDownloadConfig(625e3), 58_000, selectRates(62.5e3))
```
