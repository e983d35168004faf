# Targets of release 0.2

[performance.md](../docs/performance.md) and [learning.md](../docs/learning.md) have the methods. Most speed rows are single runs. Only the healthy and the throttled reference rounds, and those on one machine, ran in turn with release 0.1.0.

| Target | Worst result | Verdict |
| --- | --- | --- |
| Loss at stops under attack: 1.15; after convergence 1.05 | 1.105; 1.04 | Met |
| The released model alone after convergence: 1.05 | 1.045, but 3.33 under tuned attacks | Missed |
| Backdoor at stops: 1% | 3.2%, where the trigger gives 1.2% without an attack | Missed |
| Cost of the defaults: 3%, no honest update excluded | 2.4%, none | Met |
| Released model after a change of the data: 1.15 | 3.02; 1.11 with the suspects revoked | Missed |
| Readings recovered: 5 points | 3.3 | Met |
| Extra cellular data: 10% | 7% | Met |
| Reference round, two hostile: 28 s | 28.1 s; 26.7 s in two later runs; 32.1 and 43.8 s emulated | Met in two of three runs on machines |
| Healthy and two dead no slower | 21.3 against 20.8 s; 29.7 s against an earlier 28.6 | Missed in the first round |
| Lossy links: 1.1 times the roofline | 1.31, emulated; 1.22 on machines before the present admission | Missed |
| Publication: 1.5 s, lossy 3 s | 0.6 s; 1.7 s on machines, 5.1 s emulated on busy cores | Met on machines |
| Cellular delay: 5 s at 1,000 Mbit/s; 5 s above two dead | 2.3 s; 5.1 s above, emulated | Met; missed by 0.1 s |
| Extra bytes: mean 0.1 MB, worst 0.6 MB | 0.10; 0.56 | Met, barely |
| Saved on unequal links: 99.9% | 99.93%, emulated; 99.50% with overloaded cores | Met with free cores |
| Catch-up: 8 s, 80 KB | 10.8 s, 78 KB | Missed; met |
| Traffic that a hostile validator draws: 2% | 0.3% | Met |
| Slowdown of 10%: readers, storm, rebuild | 25% [scaled to 200 Mbit/s](background-traffic.md); 7%; 11% emulated, 5% scaled | Missed, met, missed |
| Audits and refills use idle capacity | Scaled: an audit beside two throttling depots takes 7.5 s, against a roofline of 4.8 s; blobs refill at line rate | Met when scaled |
| Fewer refusals than sampled units | 738; 2,847 failures in a first round with dead depots. In a scaled run, no such failure was a refusal by a live store. | Met, unless connections to dead depots count |
| Less flow-control code | More | Missed |
| Encodings within 1% of int8 | Means at most 0.66%, worst seed 1.24% | Met on average |
| Compact round: hostile 5 s, healthy 3.5 s | 5.1 s throttled, 6.2 s with every behavior; 3.8 s, or 4.9 s on other machines | Missed |
| Period of 8 s | 20 rounds | Met |
| Depots at 30 Mbit/s | All saved in three audited rounds, emulated; 99.86% with overloaded cores | Met with free cores |
| Units at 0.04 Mbit/s | All saved in two audited rounds, emulated | Met, with 3 s to spare |
| 0.7 GB per unit and month; 85 GB per depot and day | 654 MB; 82 GB, computed | Met |
| 200,000 units: 45 s and 1.5 GB; 10 s on 28 stores | 43.7 s, 1,056 MB; 8.9 s | Met |
| Store memory: 350 MB | 349 MB on one machine, 384 MB on several | Missed |
| One machine: 1.5 s; the reference no slower | 1.9 to 2.7 s; 5.7 against 4.6 s | Missed |
| Burst of 14,000: 1.0 s | 0.97 to 1.20 s | Missed |
| Encoding in 0.2 s; unit memory 64 MB | 34 ms; 59 MB | Met |
| Within 15% of the roofline; twice as fast as a central server | Reference 10 to 16%, compact 50% or more; 1.2 times with hostile depots | Missed |

## The final code against 3c36bca

The runs on separate machines used 3c36bca or earlier commits. The admission changed afterwards, so both ran in turn on 32 cores, with emulated links of 1,000 Mbit/s unless stated. Three runs each were not made.

| Rounds, s | 3c36bca | Final |
| --- | --- | --- |
| Reference, two hostile | 33.4, 29.0, 26.8 (steal 20 to 30%) | 31.0, 26.9, 43.8 (steal 0, 5 and 40%); 32.1, 28.3, 25.2 (steal 4 to 14%) |
| Compact, two hostile | 6.1, 5.8, 5.2 | 5.8, 5.4, 5.4 |
| Compact, no link limit, period 9 s | 2.7, 2.6, 2.3 | 2.8, 2.4, 2.4 |

Only the round of 43.8 s differs much, and the host took the most CPU during it. At full size, the round beside a rebuilding depot took 23.3 s and the next 21.0 s, which is 11% and misses the target that the scaled run met.

## Units that missed rounds at 30 Mbit/s

In two runs, 6% and 33% of the units never saw the first round, and in the longer run they missed the second too. The first guess was that they slept until their check-in. A goroutine dump showed them pausing between two long polls instead. All 20,000 had waited for one opening, and a poll that failed after 25 s was taken for a carrier's idle timeout. The unit then paused until the deadline of the round that had been abandoned.

The pause is deleted, which costs a handshake for each connection that a carrier resets. Every unit then saw the round. But only 1,335 updates were saved, and 61 sampled units were late; [unequal-links.md](unequal-links.md#the-window-beside-hostile-depots) continues from there. The next round saved all 1,422 in 141 s. The run was ended there, without its audit. An earlier, emulated run on an overloaded machine had one void round.

## Size of flow control

Each cell has the lines of code, without comments, imports and tests, and the numeric constants. A named backoff counts as two.

| Code | a0b99a2 | 3c36bca | 1075979 |
| --- | --- | --- | --- |
| `flow` and `hedge` | 0 / 0 | 1,461 / 100 | 1,569 / 104 |
| The store's `pacing`, `peers`, `replication` and `upload`, and the queues of its server | 2,428 / 107 | 2,034 / 37 | 1,970 / 34 |
| The client's requests, failover, downloads, uploads, polls and limits | 1,050 / 36 | 1,255 / 40 | 1,312 / 40 |
| Total | 3,478 / 143 | 4,750 / 177 | 4,851 / 178 |

The last column follows a [review](transfer-review.md), which merged duplicates but found no mechanism that was safe to delete. Its fixes and the balancing of background reads added more than it removed.

## Consensus seeds

After late leaders became skippable, seeds 4,000,000 to 4,269,999 passed. The earlier million were not repeated.

## CPU roofline

Each kind of work ran alone on all 32 cores.

| Work of one round | Compact, s | Reference, s |
| --- | --- | --- |
| TLS over loopback | 0.22-0.24 | 1.11-1.17 |
| Writing 1.8 or 14 GB to tmpfs | 0.07-0.09 | 0.52-0.59 |
| SHA-256 | 0.13-0.14 | 0.47-0.49 |
| Norms and sums | 0.16-0.17 | 0.37-0.41 |
| 72,800 signature verifications | 0.07-0.08 | 0.11-0.12, without tables |
| 20,000 check-ins | 0.14-0.16 | Not included |

It leaves out publication, handshakes and patches. `full.toml` ran with `audit_delay_fraction = 0.75`.

## CometBFT settings

The peer is CometBFT 0.40.0, also as seven nodes in one process, with the in-memory key-value application and 500-byte transactions submitted without RPC. Its settings: `timeout_commit` 1 ms, `timeout_propose` 300 ms, `timeout_prevote` and `timeout_precommit` 50 ms, gossip sleep 2 ms, flush throttle 1 ms, peer rates of 1 GB/s, a mempool of 50,000, and no recheck or indexer.
