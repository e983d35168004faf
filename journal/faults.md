# Faults on real processes

## Problem

The simulation covers consensus, but not stores, clients or the links between them. The promises had to be tested end to end, with evidence that each fault took place.

## Design of the injector

| Question | Choice | Rejected |
| --- | --- | --- |
| Who triggers a fault | Each machine reads round times from the ledger and acts on its own processes | A central controller, which a partition or a second machine would need a channel to |
| How a running node changes | It polls a conditions file, which also covers a node that restarts during the fault | Signals, which carry no data |
| Where a partition acts | In the dialer, in both directions. A connection that lost bytes never recovers. | Blocking until healing, which delivers everything at once and flatters the recovery time |
| Full disk | A capacity over the real directory size, so that deletion frees space | A switch, with which a retention proposal would prove nothing |
| Combined behaviors | They take turns, and a store that attacks uploads answers most reads well | All at once: units leave after the first bad read, and no upload behavior fires |

## What the scenarios found

No run found a fork, a lost update or a wrong model. Every defect cost time, memory or traffic, or misreported an outcome. All figures are single runs on one 32-core machine that was shared, with a load average of 15 to 250. Data was on tmpfs, except in the first runs of `byzantine.toml`, `soak.toml` and `lost-disks.toml`.

| Scenario | Defect | Change | Before | After |
| --- | --- | --- | --- | --- |
| `throttle.toml` | A depot that stayed within the limit on duration was never left or penalized | A transfer that outlasts the failover timeout must reach a quarter of the client's measured rate. One depot can raise that rate; only a comparison of three lowers it. | Transfer 31.4 and 31.6 s | 10.9 and 4.8 s |
| `slow_send` alone | Small responses stayed below the timeout, so an audit outlasted the retention of its round | A small body that takes a quarter of the timeout demotes its depot | 3 of 3 audits expired; 1 of 3 with the rate rule alone | 0 of 6 |
| `byzantine-full.toml` | After three overload refusals, each depot that dropped the upload cost 20 s | The wait ends at three times the shortest replication delay that those depots report | Transfer 41.0, 41.2 and 49.7 s | 40.9, 34.5 and 32.9 s |
| The same | A hostile depot is never overloaded, so it got every retry, up to five copies in all | A depot that timed out is skipped while three others are only busy | As above | 22.0, 23.9 and 20.4 s, together with unrelated tuning of admission |
| `soak.toml` | An endless response to an object request was buffered up to 192 MiB | At most 16 MiB are kept unverified. A larger object is hashed first and fetched again. | Observer peak 900 MB | 66 MB |
| `byzantine.toml` | Flooded sync requests were served at up to 32 MB/s per peer | 2 MB/s per peer, and an oversized response counts against later intervals | 491 MB sent by an honest validator | 212 MB |
| `lost-disks.toml` | A proposal that committed before it reached three depots was reported as a refused replay | `proposal submit` looks for it on the ledger | Exit with an error | Reports the height |
| `deadline.toml` | A simulated unit that waited for the deadline of an abandoned round slept through the run | The wait ends with the round | 1 unit missing in every round | 0 |

The rate rule has a cost. A unit without a measurement compares three depots once if its first download is slow: 100 units at 0.09 to 0.3 Mbit/s made 125 failed requests instead of 9, and all 100 were saved. On honest depots saturated at 60 Mbit/s, transfer took 53.8 s before, 52.1 s with the rate rule and 52.6 s with the shorter wait too. The lower sync rate limits a validator's catch-up to 12 MB/s from six peers.

## Results

| Scenario | Result |
| --- | --- |
| `byzantine.toml` | 100% saved, no void round, transfer 8.3 to 10.4 s of a 12 s period. The command took 43 to 46 s in four runs, and 56 s once beside a full-size run. |
| `byzantine-full.toml` | 100% of 4,233 updates saved, no void round, all 28 behaviors fired. Transfer 17.0, 16.2 and 13.0 s; publication at most 2.9 s. |
| Each behavior alone | All 28 saved 100% without a void round. Only `slow_send` failed, as above. Most were last run before the changes to the client. |
| `stopped-pairs.toml` | 300 blobs read for each of 21 pairs |
| `lost-disks.toml` | 100% saved. Full redundancy 2.5 s after a wipe, 2.5 s after a restore, 0.4 s after corruption. |
| `deadline.toml` | 100% of the timely updates saved, 852 proofs of closing, one summary chain at all stores |
| `partition.toml` | Commits resumed 0.34 s after the 4-3 partition, and 0.59 s after the one-way partition |
| `full-disks.toml` | Three void rounds. The round in which the proposal committed saved 60 of 60. |
| `outages.toml` | Commits resumed 0.6 s after a kill of all depots, 0.9 s after ENOSPC at all, 0.3 s after a pause of three |
| `soak.toml` | 500 rounds, 98 faults, no violation, 95.9% saved. Slowest recovery 15.8 s. Largest growth from the third to the last quarter: heap 8.0 to 9.1 MB, goroutines 89 to 93, descriptors 44 to 47. |

## Heap growth without cgo

Without cgo, which is how releases are built, Pebble keeps its memtables and cache on the Go heap. Three soaks of that build failed the heap check: a store grew from 17 to 22 MB twice, and from 21 to 27 MB. The first guess was the 24 MB block cache. Heap profiles of the third soak, 30 s apart, showed three causes:

| Cause | Size | Change |
| --- | --- | --- |
| Memtables double from 256 KB to 4 MB, and the small ones stay reachable for several more flushes. The store's second full one came in the last quarter, and was the step that failed. | 12 MB | Memtables of 1 MB, up to eight in a burst |
| The block cache, at the validator only | 5 MB | 4 MB including the memtables; see [ledger-storage.md](ledger-storage.md) |
| The validator's verification caches kept updates of closed rounds | 4 to 6 MB | They are cleared when a round opens |

The scenario is unchanged. Each row is one run on a loaded machine.

| Build | Largest heap growth (limit 1.25) | Store and validator at the end |
| --- | --- | --- |
| Before | 17.1 to 21.9 MB, 1.28 | 22 and 23 MB |
| Small memtables and cache | 11.2 to 12.0 MB, 1.08 | 12 and 12 MB |
| The same, with the final table sizes | 11.8 to 13.7 MB, 1.16 | 13 and 13 MB |
| With cleared verification caches and smaller pooled encoding buffers | 11.6 to 12.2 MB, 1.05 | 12.5 and 9 MB |

## Release check after streaming, pacing and speculation

Generated timelines had blobs of 150 KB to 1 MB, mostly compressible, links of 60 to 1,000 Mbit/s, cellular units, one or two stores per depot, and a fault of up to seven depots in five of six rounds. Half had two Byzantine depots, and the others a wipe. Again, no run found a fork, a lost update or a wrong model.

| Defect | Change | Before | After |
| --- | --- | --- | --- |
| Repeated model downloads overtook all replicas in the pacer | After 4 s, they take at most a quarter of the link from the round | Replicas had 5% of the link beside 32 readers, in virtual time | 70% |
| Cancelled requests were charged link time | They are skipped | 5,000 delayed a replica by 3.2 s | Under 0.1 s |
| If an outage followed the last byte, no status request succeeded and the unit waited four timeouts. This probably caused the receipt of 26 s in [history-checker.md](history-checker.md). | The wait needs three reachable depots | Last byte to receipt up to 25.4 s | 8.8 s |
| One invalid response during an outage of the honest depots ended a unit's round | Retries tolerate invalid data from two depots | 17 of 1,368 units gave up, with `byzantine-full.toml` and a power loss of all depots | 0 |
| The stream tests passed with streaming disabled | One requires an adopted stream | | |

The repeat on 7c8cbde passed `byzantine.toml`, all ten fault files and 16 of 17 new timelines, with 29,449 receipts, 115,526 heads, 95,198 replicas and 607 recomputed models. Simulation seeds 73,000,000 to 73,099,999 passed. So did the commands and unit daemons under 14 kills, pauses and wipes, a stall, a fork of the whole network, and an audit on linux/386.

One timeline (seed 8010, 80 Mbit/s) timed out in its audits, while the chain advanced and the honest stores answered. The two hostile depots sent 1.4 and 1.5 GB, with 259 endless responses; one for an object ends only at 192 MiB. Sources are ranked by their number of failures, so outages can leave honest depots behind hostile ones. A client test reproduces that order. With depots that served invalid data ranked last, one run of the timeline passed.

Two delays remain unexplained. At full size, with two Byzantine depots and a power loss of all seven, the last receipts come 37 s after the last byte. On saturated links of 80 Mbit/s, beside the checker's probes, publication takes up to 8.6 s without faults (17.9 s before the pacer) and 16.3 s with them.

## Release check after the changes to hedging and failover

The runs used 12 cores and tmpfs, up to three at once. Generated timelines had one to three stores per depot, blobs of up to 2 MB, links from 40 Mbit/s, Byzantine pairs, power losses, partitions, slow links, wipes and restores.

| Commit | Scenario files passed | New timelines passed |
| --- | --- | --- |
| 043ceca | `byzantine.toml` and all ten fault files | 8 of 8 |
| e62f867 | The same | 27 of 27 |
| c3ec5c1 | `byzantine.toml` and the five fault files that ran | 9 of 10, all with several stores |

The 72 finished runs had no violation in 66,997 receipts, 272,445 heads, 240,739 replicas and 1,256 recomputed models. Simulation seeds 91,000,000 to 91,049,999 passed on 043ceca. On e62f867, so did the commands and unit daemons under eight kills, pauses, wipes and restores, a stall, a renamed store, a memory limit of 16 MiB and a fork of the whole network. The Python auditor verified those 34 rounds.

The failed timeline (seed 91400) stalled at height 71 until its timeout, so its history was not checked. Two Byzantine validators withheld their votes while a wiped third one abstained. That is three faults, and the abstention ends only with further commits.

A last repeat on the code of c3ec5c1 passed `byzantine.toml`, all ten fault files and 15 of 16 timelines with new seeds. The 16 had 4,401 receipts and broke no promise. Seed 95515 failed because none of its 49 saved uploads met the behavior `never_forward`.

The review found that hedging could livelock. Cancelled transfers no longer raised the hedge delay, so three slow depots replaced each other. e62f867 gives a repeated transfer of one blob to one depot six times the age of the cancelled one. Factors of 3 and 8 also certified every blob. These are times to one certificate in the scheduler's simulation, where the other three peers need 100 ms:

| Three peers need | 7c8cbde | 043ceca | e62f867 |
| --- | --- | --- | --- |
| 3 s | 8.8 s | 17.3 s | 9.4 s |
| 6 s | 15.1 s | None in 126 s | 16.9 s |
| 6 s, but two never respond | 29.4 s | None in 126 s | 46.2 s |
| 10 s, but two never respond | None in 130 s | None in 130 s | 50.2 s |

The test of adopted streams, which went with that mechanism in 8a483504, detected four of four seeded bugs, and its predecessor three. It tried up to five uploads, so an intermittent failure of streams could pass. `TestFailoverSendsNoBytesToAHolderAndIsRemembered` no longer counts status requests; both versions detected three of three seeded bugs.

## Failures that were not the product's

- At a load average of 700 on a shared disk, `deadline.toml`, `lost-disks.toml` and two single behaviors had void rounds. They passed unchanged on tmpfs.
- The first soak had 11 violations. In six, the recovery check read manifests through a client that had stopped syncing. The other five concern the last three faults, which those waits had delayed, presumably until their blobs had expired.
- The load processes stopped before the late units of the last round had their proofs. They now wait for every upload, and fail if one has no outcome.
- With a small fleet, a validator that censored by unit key had nothing to propose, so two behaviors never fired. It now admits one update per heartbeat.
- `partition.toml` first kept blobs for two rounds, and its audit found them expired. It now keeps all. Retention counts round numbers, including skipped ones, so a stall that is longer than the retention expires the stalled round's blobs as soon as it ends.
- On a host whose ephemeral ports start at 16384, restarting daemons found their ports taken by outgoing connections. The launcher now reserves ports below that.

## Open

- Two hostile depots still cost a unit one failover timeout each, for its download and for its upload, until it has penalized them.
- A depot that serves a large file just within one failover timeout, or delays only its response headers, is not demoted.
- `byzantine.toml` has little slack: its slowest round used 10.6 s of 12 s, so it needs a machine with free cores.
- The full-disk scenario fills the disks to the stores' reserve. Disks without a free byte are [S5](bugs/s5-exhausted-disk.md).

## On separate machines

[`links/machine-faults.toml`](../scenarios/links/machine-faults.toml) ran at full size on seven virtual machines at 1,000 Mbit/s, with one fault in each round during the uploads. All 6,989 updates were saved, all five rounds passed the audit, and the promise check found no violation.

| Fault | Transfer time |
| --- | --- |
| One depot loses power, and its unsynced writes, for 5 s | 22 s |
| Two depots, for 10 s | 24 s |
| All seven, for 3 s | 25 s |
| A 4-3 partition of 15 s | 40 s |
| One machine is replaced by an empty one with its keys | 25 s |

A power loss closes no connection, so the units that were polling that depot learn of the next round one failover timeout late.

## Release check of 0.2

The check read the changes to consensus, samples, uploads, sums and catch-up, and then recorded histories. It found no fork, lost update or wrong model, but four defects of progress.

| Found by | Defect | Change |
| --- | --- | --- |
| A power loss of all seven machines | The wait for a round dropped each source that failed, for as long as any poll stayed open. A dead connection or one hostile depot keeps a poll open. The observer got its model 82 s late, and only 450 of 2,000 sampled units saw the next round. Release 0.1 has the same loop. | Failed sources return at each hedge. In the repeat, publication took 4.2 s, and the next round saved 1,122 of 1,368. |
| `partition.toml` beside other load, with a void round after healing | Units needed up to 3 s for their proof of closing. Each had a poll at every depot, and each poll synced and downloaded the manifest: eight downloads in a directed test. | One verification per submission. The scenario's failure was not reproduced, so the load may have been enough by itself. |
| Reading | A poll that arrived just after the opening queue had emptied was never released, nor were the later ones | An empty queue starts again |
| Reading | Late leaders were skipped in every view of a stalled height | See [short-timer.md](short-timer.md) |

The first run on separate machines saved 71% and the repeat 90%, but not only through the first change: the scenario's synthetic past copies had not been fsynced, so after the power loss every unit downloaded the whole model. [guarantees.md](../docs/guarantees.md#on-separate-machines) has the repeat. A second power loss of all seven hit its last audit and final probe.

| Code | Passed | Failed |
| --- | --- | --- |
| Before the changes to the client | 41 of 42 generated scenarios, `byzantine.toml` and ten of twelve fault files | `partition.toml` as above. `deadline.toml` had void rounds on eight busy cores, and passed on 32. Seed 880016 asked to corrupt the blobs of a store that had just been wiped; that action now waits for one. |
| 505bf41 | Seeds 882001 to 882018; seeds 883001 to 883012 with 250,000 or 600,000 parameters, 120 units, patches and broken uploads; `byzantine.toml`, all twelve fault files, and `compact/hostile.toml` on separate machines | Two further runs on separate machines, below |

Apart from `deadline.toml` and the separate machines, the runs on 505bf41 had 31,235 receipts, 164,350 heads, 130,083 replicas and 914 recomputed models. Simulation seeds 882,700,000 to 882,704,999 pass. Shortly before that commit, `deadline.toml` again had void rounds at a load average of 370.

On separate machines, `deadline.toml` saved every timely update, but no machine executed two of its three kills. Each machine determines the leader by itself, so they probably disagreed. `partition.toml` had void rounds there because half of the load processes started against the previous run's network and exited.

Still open, by reading: a unit whose receipt polls at all honest depots went silent in a power loss waits for the TCP keepalive of 100 s. A unit that starts a candidate's download at its check-in can be late for its next round on a slow link.

## Repeat after denials, prefetching and the speed estimates

The check read all changes since 29410df, and found no fork, lost update or wrong model. Consensus was unchanged, so no simulation seeds ran. No separate machines were available, so power losses were only simulated. Directed tests in virtual time found three defects of progress:

| Defect | Change | Before | After |
| --- | --- | --- | --- |
| The refill of old blocks kept one decaying estimate per address, so two silent depots with 16 stores each got most requests first | `hedge.Balancer` keeps one per depot | 600 reads in 43 min | 80 s, as with one store |
| The same for readers of blobs | The same, also for repair | 300 blobs in 32.5 s | 17.5 s, as with one store |
| Each denial lengthened the wait for the next depot. In version 1, two silent depots after two honest ones outlasted the unit's timeout. | One failover timeout after a denial, the unit polls five depots | No outcome in 20 s | 5 s |

Giving a depot no turn after the cutoff was tried first. It moved the same delay to the case of two silent depots in front.

A store with a gap or a damaged ledger answers a receipt poll with an error, never a denial, and a new client gets its denials from stores of release 0.1. Floods of a 1 MiB config leave the round nine tenths of the link. Two late holders beside a suspect honest one cost under a tenth of the replication rate. Under 500 seeded mixtures of hostile responses, every read of a blob ended: within 15 s if honest depots had it, but only after up to 10.5 minutes if none did.

| Runs on 5ea585c | Result |
| --- | --- |
| Seeds 772001 to 772024, `byzantine.toml`, all twelve fault files, and `full-disks.toml` with its earlier retention of one round, at load averages of 130 to 1,100 | No broken promise or failed audit. Eight missed a limit on void rounds, saved updates or recovery time. |
| Those eight once more, unchanged, at 50 to 240: seed 772024, `byzantine`, `deadline`, `full-disks`, `outages`, `partition`, `power-loss` and `soak` | All passed |
| A soak of 220 rounds with seed 773001, and a `set_retention` of 40 rounds | Passed |

These 47 runs had 42,884 receipts, 11,913 denied updates, 179,540 heads, 160,798 replicas and 1,303 recomputed models. On the overloaded machine, `soak.toml` saved 56% and missed three recovery limits of 60 s. Its repeat saved 99.7%, and the slowest recovery took 24 s.

The fault tests that were made tolerant of stalls are as strict as before, with these exceptions:

- The end-to-end limits on recovery had grown from one or two minutes to five. They are restored, and exclude only measured stalls.
- The governance and upgrade tests excuse a void round during a measured stall of a second.
- The poisoning test gives the loss five releases to recover instead of one. Its check that no poisoned model is installed is stricter.
- `full-disks.toml` frees less space and audits every round, but gives each audit two rounds instead of one.

In version 2, the change from the setup period of 300 s scaled a scenario's `rounds.retention` by the same ratio. `soak.toml` thus kept 12,000 rounds instead of 40, and the runs on separate machines deleted no blobs. The setup now commits the retention again.
