# Overload in scenarios

Overload could only be reproduced with external scripts, which neither audited the rounds nor ran on several machines.

| Question | Options | Choice |
| --- | --- | --- |
| Load per round | Propose another sample size in each round, as the scripts did; or sample the largest load and keep a part of the fleet offline | Offline units. A proposal commits late exactly when the network is overloaded, so two builds would get different loads. The cost: check-ins scale with the load, where the scripts kept them at the maximum. |
| CPU | cgroup quota; affinity | Affinity through `taskset`. It needs no root, and Go derives `GOMAXPROCS` from it. |
| Disk | cgroup throttle; a filesystem wrapper | A wrapper that delays fsync, which also works on tmpfs. Each process has its own emulated disk, and reads are free. |
| Memory | cgroup limit; the daemon's soft limit | The soft limit, and a check of the peak resident size in place of a kill. |
| CPU per round | Interpolate the usage samples of every 2 s; sample separately | A separate sample every 200 ms, because the burst at an opening would leak into the previous round. |

With the transfers of 0.2.0, all stores on one core and disks of 1.5 MB/s, loads of 40, 160, 400, 40 and 40 saved
40, 1, 0, 0 and 0 updates, with 11 to 33 connections per unit. That is the collapse that the scripts showed.

## First results

One run per cell on 8-core virtual machines, not alternated; some runs shared a machine. A cell has the peak, the range of
the rounds at higher loads, and the share saved in the next normal round. *Hostile* adds two preferred depots with
`throttle` and `delay_proposals`. The new path has windows down to one segment.

| Scenario | 0.2.0 | New path | 0.2.0, hostile | New path, hostile |
| --- | --- | --- | --- | --- |
| disk | 40; 0-7; 0% | 70; 33-53; 100% | 40; 0-5; 0% | 62; 30-47; 100% |
| disk-requests | 160; 45-92; 100% | 429 at the highest load; 100% | 159; 25-57; 100% | 400; 359; 100% |
| fsync-latency | 320 of 320; 100% | 127 of 320; 100% | 320 of 320; 100% | 99 of 160, 187 of 320; 100% |
| link | 230; 211-226; 100% | 229; 185-213; 100% | 191; 151-186; 100% | 175; 136-170; 100% |
| descriptors | 800; 286; 100% | 916 at the highest load; 100% | 800; 353; 100% | 800; 498; 100% |
| memory | 394; 0-181; 42% | 600; 111-292; 45% | 299 at the normal load; 0-238; 99.7% | 391; 159-229; 86% |
| memory, small batches | | 600; 341-438; 100% | | |
| cpu-short | 401; 0-308; 4% | 202; 0-182; 0% | | |
| cpu-short, small batches | | 315; 67-212; 100% | | |

Only disk-requests and healthy descriptors keep 85% of the higher peak. `cpu.toml` needs 27 GB and was not run. On both
commits, audits of link, memory and cpu-short outlast the retention of two rounds; with small batches those of the last two pass.
On the new path, the blob probe also fails in link and in hostile memory.

`restart.toml`, new path only: the next round saves all 1,000 updates after a restart of 2 s and after a partition, but 241 and
267 after an outage of 16 s, in which each unit makes over 100 connection attempts. The scenario checks only the total, so it passes regardless.

## Options tried

| Change | Effect by itself | State |
| --- | --- | --- |
| Write the oldest offer first, and skip committed updates | Worst disk round 39 instead of 14. A later run on a shared machine had a void round. | On main |
| Windows down to one segment, whose target delay does not grow below 2 MiB | link: 185-229 instead of 174-193. Not measured at 1,000 Mbit/s. | Adopted |
| Only the lower minimum of the window | disk: 38-43 instead of 36-48 | Dropped |
| Add the wait of the last acknowledgement for the disk to all delays of a holder | disk: 49 instead of 48 of 160, and 5-18 in the second round of 800 | Dropped |
| Batches down to 1/16 request, which grow by a tenth | The two rows above. Receipts take 0.6 s instead of 1.9 s. | Adopted |

## Causes and fixes

Traces of each admission and write, profiles, and three runs per variant on a quiet machine, unless a cell has one figure.

| Resource | Cause | Change | Effect by itself |
| --- | --- | --- | --- |
| Disk | The fast acknowledgement of a blob's first segments opened the window more than the late last one closed it. All 80 uploads of a round started within 0.3 s. | A second window per holder, from the last acknowledgement to the attestation | 52 instead of 45 of 160 |
| Disk | A request that only waited at a store set the blob's position in the order of writes, so the holders disagreed | Order by the first segment | 49 instead of 35 of 800 |
| fsync of 0.5 s | The first batch of a round needed three fsyncs in a row. The holder's own window then shrank, and with it the batches. | Concurrent fsyncs; the batch size of the disk replaces that window | Together 244 instead of 66 of 320 |
| Processor | Handshakes took 41% of the core. They made the batches late, which throttled only the useful requests. | Three handshakes per admitted request | 218-413 instead of 78-289 at 1,000 and 2,500 |
| Descriptors | With a busy processor too, new connections evicted each other within 250 ms, and the backlog outlasted every timeout | An eviction cycle of 1 s | 546-788 instead of 83-105 of 2,000 |
| Descriptors | The same | Also skip the backlog older than that | The second normal round saves 100 of 100. Without it, rounds fell behind their schedule. |
| Link | A queue of 300 ms exceeds the hedge delay. Units changed stores, and sent twice their blob. | Small windows aim at 35% of that delay | 233-240 instead of 201-211 of 920 |

| Failed | Why |
| --- | --- |
| A disk window with a slow start | Blobs of 2 MB complete too rarely: 174 instead of 200 simulated jobs. It now limits nothing until an attestation is late. |
| Full growth of a window up to twice the base delay | A simulated round beside throttling depots exceeded its limit of 29 s |
| Newest handshake first; 2, 6 or 12 handshakes per request; batches that grow only when full; costlier polls | No gain over three in order of arrival |
| Batches that double | 169-338 instead of 229-422 |
| Slower downloads for each waiting upload | Link: 178-197 instead of 201-211 of 920 with a divisor of 32; 247-263 instead of 226-249 with 8 and small delays |
| Only protecting transfers before parked polls | No gain in descriptors by itself. It stays, and its part in the final figures is unmeasured. |

## Results

Three alternating runs per commit on a quiet 32-core AMD EPYC with tmpfs, seven scenarios at a time on 4 to 6 cores each:
`taskset -c CORES fedledger-bench run scenarios/overload/NAME.toml --directory /dev/shm/DIR`. The figures are committed
updates. Each run was ended at its last round or at a time limit, so audits and the promise check did not finish, and `-` is a round that was not reached.
Shares refer to the higher peak of each pair of runs.

| Scenario | Peak, 0.2.0 / now | Overloaded rounds, share of the higher peak: 0.2.0 | Now | Next normal round: 0.2.0 | Now |
| --- | --- | --- | --- | --- | --- |
| cpu | 618 / 1140 | 0-10% | 71-93% | 0% | 97-100% |
| cpu-short | 343 / 500 | 0-24% | 54-80% | 0% | 74-91% |
| memory | 570 / 877 | 0-30% | 81-100% | 75-100% | 100% |
| memory, hostile | 308 / 877 | 0-20% | 80-100% | 48-100% | 100% |
| disk | 40 / 77 | 0% | 61-82% | 0% | 100% |
| disk, hostile | 40 / 59 | 0% | 71-84% | 0% | 100% |
| disk-requests | 160 / 777 | - | 100% | - | 100% |
| fsync-latency | 320 / 320 | 100% | 100% | - | - |
| link | 238 / 258 | 69-99% | 82-100% | 100% | 100% |
| link, hostile | 189 / 183 | 55-100% | 76-100% | 100% | 100% |
| descriptors | 800 / 974 | 14-39% | 98-100% | 0% | 100% |
| descriptors, hostile | 603 / 800 | 19-29% | 77-81% | 0% | 100% |

## Saturated cores

The guess that handshakes dominate `cpu-short` was wrong: since their admission they take 7 to 12% of the stores' profile, and
no other part takes more than 14%. At the connection limit they did multiply. A full listener evicted idle connections first and
at any rate, so a head, its proof, the summaries and the download each cost a handshake: 13,341 in a round that saved 20 updates.

Now a connection counts as in use until it has been idle for an eviction cycle, which lasts 2 s, and a unit abandons a slow
handshake that no request needs. Old and new ran side by side on 8-core AMD EPYC machines, with all processes of a run on the
stated cores. *New* also had the polls of 7f2c8dc8, which were then removed.

| `descriptors` | Old: of 800 | Of 2,000 | Next 100 | New: of 800 | Of 2,000 | Next 100 |
| --- | --- | --- | --- | --- | --- | --- |
| 4 cores | 611, 722 | 481, 535 | 100, 100 | 800, 800 | 517, 571 | 100, 100 |
| 4 cores, hostile | 800 | 612 | 100 | 767 | 743 | 100 |
| 3 cores | 535, 403, 407 | 265, 333, 406 | 0, 0, 1 | 567, 762, 494 | 519, 549, 448 | 100, 100, 100 |
| 2 cores | 210 | 10 | 0, then 0 | 344 | 127 | 3, then 100 |
| 3 cores, final code | | | | 720, 569 | 480, 521 | 100, 100 |
| The same on another machine | | | | 394, 366 | 346, 260 | 23, 13 |

Abandoning handshakes by itself saved 800 and 517 instead of 548 and 382, in one pair.

| Failed | Result |
| --- | --- |
| Polls wait for queued handshakes, and all their heads count in a comparison (7f2c8dc8) | A fifth fewer requests, but `cpu-short` saved 209-414 instead of 255-383, and then 68, 83, 89 instead of 76, 89, 100 of 125. Runs at different times had suggested a gain of 40%, which runs side by side did not confirm. |
| Polls of the latest round first; one handshake per request while polls wait | Within the noise |
| An ALPN value with which idle units let other handshakes go first | `restart`: 707 instead of 414 after the outage, but in a round of 11.9 instead of 10.5 s; 564 and 559 after the partition. No change in `check-in-herd`. |
| A batch is late after 8 instead of 20 ms | `restart` on four cores recovers in the second round (873-1,000 instead of 427-586), but not in the first (305-758). `compact.toml` on eight shared cores took 4.6, 3.8, 3.4 instead of 3.6, 3.7, 3.3 s. |
| Skipping the backlog only after 10 or 30 s; a cycle of 5 s | Five of six runs fell behind their schedule. The new connections of peers wait in that backlog too. |
| Weighting the eviction by age | Within the noise |

## Open causes

- The peak of `disk` borrows time: after an idle round it has 10 s, and after a full one 8 s, because the model files
  share the disk. About 64 updates fit then.
- In `cpu-short`, the 2,200 units that missed rounds catch up during the next normal one, with about 4,500 handshakes and 11,000
  requests. All of them are sampled, so no hint can tell them from the units that will upload.
- `descriptors` still collapses on two cores that the units share with the depots, and on three slow ones.
- `restart` passes on six shared cores, and misses its target on four, where a healthy round needs 9 to 12 s.
- In `link`, audits outlast the retention of two rounds and blob probes get status 503, because readers keep only a few
  percent of a saturated link. 0.2.0 fails those audits too.
- A thin link needs one round to learn its windows: a first round saves about 170 of 230, and 230 with 0.2.0.
