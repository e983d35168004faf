# From the last byte to the receipt, in a burst

This follows [receipt-latency.md](receipt-latency.md), which covers spread uploads.

## Problem

On separate machines, Default with two hostile depots took 0.71 s at the median and 1.39 s at p99 from a unit's last
byte to its receipt. Message delays need about 0.2 s. The goals are 0.3 and 0.8 s.

## Stages

Temporary trace points followed every update through [a whole network in virtual time](whole-system-simulation.md):
1,400 updates of 31 or 41 KB that arrive within half a second, links of 1,000 Mbit/s, and round trips of 20 ms.
Computation and fsyncs take no time there, and validators have links of their own, so it shows only coordination.
Each figure is one round without a fault, in ms, as median / p99.

| Stage | Before | After | Message delays |
| --- | --- | --- | --- |
| Replication and attestation | 86 / 184 | 94 / 181 | 20, and the queue of the link |
| Submission | 43 / 89 | 21 / 42 | 10 |
| Batching | 84 / 150 | 17 / 77 | Half a block |
| Three phases | 35 / 42 | 31 / 35 | 30 |
| Checkpoint signatures | 10 / 10 | 10 / 10 | 10 |
| Feed, proof and response | 20 / 46 | 20 / 46 | 20 |
| **Total** | **279 / 436** | **195 / 304** | |

"After" has the larger updates. With [emulated links](../docs/scenarios.md#emulated-links), which a validator shares
with its store, the three phases took 75 to 100 ms in a burst and 40 ms after it. The
[pacer](pacer.md) keeps up to 28 ms of queue, and a receipt crosses a depot's link eight times.

## Each change

| Change | Its gain alone | Cost |
| --- | --- | --- |
| A full batch is due at once, and the surplus of large blocks counts toward later batches | Median 279 to 202 ms without a fault, and 271 to 202 beside two known hostile depots | About 30 instead of 8 blocks in such a burst; at most one more per 32 updates |
| Submissions every 15 instead of 50 ms | Median 214 to 199 ms | More messages in a burst |
| A holder whose average lag exceeds an honest one's by 75 ms is avoided | Two holders that attest 225 ms late get 7% instead of all of the updates, at ten a second. In the bursts after the first, the median is 399 and 388 instead of 437 and 447 ms. | Five links then carry all replicas |
| A checkpoint is signed after the ledger write, without waiting for votes at the next height | Beside an fsync of 0.5 s, 1.63 instead of 2.00 s for the median block of the validator's test | |
| Before a slow block, a batch continues while updates arrive | Beside that fsync, a burst takes one block instead of two | |

The first form of that checkpoint rule was unsafe. A validator's own commit vote can complete its certificate before the
vote log has that vote. Three such validators and two hostile ones could complete a checkpoint; after losing power and
`ledger/`, the three could time out in the same view, and another block could commit. The signature now also waits for
the validator's votes up to its height. The slow validator's test still gives 1.63 s, because that vote is confirmed
during the ledger write.

A fixed "32 updates end a batch" would have left the last updates of a burst waiting 150 ms, and those set the round
time. The surplus comes from committed blocks, so validators agree on it, except that a restarted one counts from 0
until the next round. No message changed. A leader of 0.4.0
still waits for its interval, until a newer validator forwards an update to it.

Spread uploads make no more blocks than before. These are rounds of 300 s with 1,400 updates, in virtual time:

| Arrivals | Blocks with updates, before | After | Median receipt, before | After |
| --- | --- | --- | --- | --- |
| Over 80 s | 100 | 100 | 510 ms | 500 ms |
| Over 280 s | 293 | 295 | 564 ms | 566 ms |
| Half at once, half over 270 s | 267 | 277 | 352 ms | 284 ms |

## On real processes

Three alternating runs on 32 AMD EPYC cores, of 28e6c7ae and of the same with these changes reverted.
`targets/default.toml` had 30 cores, emulated links with BBR, and two rounds of 14 s. The faults begin in the first.
`compact/slow-validator.toml` had two cores and two rounds. All runs saved every update without a violation.

| | Reverted | 28e6c7ae |
| --- | --- | --- |
| Default, first round, s | 2.94, 2.68, 2.25 | 2.65, 2.72, 3.31 |
| Its receipts: median; p99 | 0.97 to 1.21; 1.51 to 1.81 | 1.12 to 1.71; 1.70 to 2.48 |
| Second round | 3.28, 3.32, 3.17 | 2.34, 2.29, 2.59 |
| Its receipts | 0.78 to 1.20; 1.26 to 1.85 | 0.73 to 0.95; 1.12 to 1.32 |
| A period: depot core-seconds; MB | 44 to 54; 1,199 to 1,313 | 41 to 59; 1,174 to 1,369 |
| Slow validator, first round | 9.97, 9.61, 9.77 | 10.1, 9.85, 9.9 |
| Second round | 10.8, 9.44, 10.7 | 9.08, 8.79, 8.74 |

The cores were 72 to 81% busy, so processors lengthen these receipts, and their ranges overlap. The first round shows no
gain; its worst run lost 7% of its CPU time to the host. On separate machines, 14569a2d, which has other changes too,
gave 0.73 / 1.40 s in the round in which the faults began, and then 0.44 / 0.88 and 0.46 / 0.91 s.

That commit opened a slow batch for a third of the latency, at most a hundredth of the period, and only after four
blocks. With the present rule, four rounds of 22 s took 7.7, 7.6, 7.6 and 8.6 s, in one run on a shared machine.

## Attacks

Two depots, in virtual time, in ms as median / p99. The behaviors begin with the first round, or during its burst.

| Behaviors | First round | Later rounds |
| --- | --- | --- |
| `attest_barely`, which is new | 449 / 521 | 388 to 399 / 464 to 539 |
| Proposals 75 ms late, inside the short timer | 366 / 455 | 315 to 325 / 384 to 509 |
| `censor` and `withhold_votes` | 597 / 726 | 293 to 298 / 355 to 369 |
| `withhold_proposals`, `withhold_votes` and `never_attest`, from 0.3 s | 506 / 810 | 346 to 379 / 703 to 786 |

## What stands in the way

- **The links, for the median.** Five honest depots need 0.4 s to send the replicas of a burst. An update that has
  left its unit waits for half of that, and then for 0.12 s of message delays. A stricter admission would only move the
  wait before the last byte.
- **Two failed leaders, once per attack.** They cost 0.28 to 0.4 s in virtual time, and the receipts on separate
  machines paused for 0.25 and 0.4 s in that round. A timer that allows for the backlog only once bytes of a
  proposal arrive would help against the harness, but not against a leader that sends one fragment. It was not built.
- **Hostile entry stores, for p99.** A fifth of the units sent their update to one, and repeated it up to 0.68 s later.
- **Three fsyncs per block, beside the slow validator.** Four blocks need 6 s, and skipping the stopped leaders
  adds a second. Two fsyncs would need a checkpoint signature before its block is durable, or no
  [confirmation](bugs/kl1-forgotten-vote.md).

## Tried and not kept

Two holders that never attest cost the first burst 0.3 to 0.4 s, because a replica may lag by 250 ms. Small blobs make
duplicates cheap, so I expected a lag of 50 ms to remove most of that. One run each, median / p99 in ms:

| Variant | First round | Later rounds | Updates with a needless duplicate, without a fault |
| --- | --- | --- | --- |
| Unchanged | 607 / 804 | 366 / 464 to 744 | 0 |
| New replicas avoid a holder as soon as one lags by 75 ms | 359 / 887 | 357 to 374 / 474 to 765 | 0 |
| The same, and duplicates after 50 ms | 485 / 723 | 365 to 380 / 486 to 699 | 31 |
| The same, counted as waste only after 250 ms of silence | 503 / 760 | 366 to 368 / 457 to 598 | 60 |

The medians of the first round jump between two clusters, and its 90th percentile stayed at 650 to 760 ms. Queues of
200 ms hide a silent holder for that long anyway. An early duplicate that never counts as waste was worse than no
change, because the hostile holders were tried again in every round.

Sending each update to all seven depots would remove this wait, but adds 120 MB to Default and 2.7 GB to National.
Five links need 0.2 and 4.5 s for that in every round. This is computed; it was not built.

## CPU time

Nothing here lowered it. These are profiles of the stores on four shared cores, by the work that a sample belongs to.

| Reference with 600 sampled units, two rounds | Core-seconds |
| --- | --- |
| Sending and receiving replicas and uploads, with TLS | 10.2 |
| SHA-256 of the segments | 7.5 |
| Copies of segments in memory; the temporary file | 2.6; 3.0 |
| Packs | 5.4 |
| Norms | 3.6 |
| Progress proofs; other signatures and reports | 2.1; 5.4 |
| Running sums; publication | 5.3; 4.6 |
| Handshakes and HTTP; downloads and their hashes; serving the audit | 10.5; 6.6; 3.5 |
| Scheduler, garbage collection, probes, mirror, profiler and others | 12.3 |
| **Total**; 0.4.0 in a simultaneous run | **82.6**; 85.3 |

At this size, Reference no longer costs more than 0.4.0, mostly because running sums take half as long. The goal of
90 core-seconds for 1,400 updates would be 56 in this table. Copies and the temporary file are the only avoidable
part of the replica path, and they are 7%.

In Default at half size, patches were 39 of the stores' 101 core-seconds. Replication and the mirror were 12, and
validators added 14. Idle depots used 0.12 cores in all.

**Merkle batches of attestations do not pay.** Signing them and verifying them in stores and validators took 3.1
core-seconds for 2,800 updates. For National, that is 9 of 1,004 per round.
