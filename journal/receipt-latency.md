# Receipt latency

Last byte to verified receipt had a p99 of 0.87 to 1.01 s on separate machines. The target is 0.7 s, and 1.5 s with two depots crashed.

Figures come from network namespaces with emulated links on one machine: kernel TCP, 1,000 Mbit/s and a 20 ms round trip. Other jobs shared its cores, at a load average of 30 to 200, so tails are noisy. The scaled scenario has 500 sampled units of 0.5 to 10 Mbit/s that arrive over 50 s, 10% dropout in mid-upload, and tmpfs. Two depots crash at the peak of its second round. A round has about 320 receipts, so p99 is the fourth worst.

## Stages

Temporary trace points, in ms, for one healthy scaled round each. "Before" is the better of two runs.

| Stage | Before, p50 | p99 | After, p50 | p99 | Floor |
| --- | --- | --- | --- | --- | --- |
| The last write crosses the unit's link | 35 | 157 | 35 | 174 | 10, plus 17 KB at the unit's rate |
| Hash and fsync (8 and 67 on disk) | 0 | 1 | 0 | 3 | |
| Offers, to the availability certificate | 114 | 302 | 25 | 64 | 20 |
| Submission | 12 | 57 | 12 | 33 | 10 |
| Batching | 123 | 279 | 141 | 154 | Set by ledger growth |
| Three phases | 36 | 79 | 36 | 55 | 30 |
| Checkpoint signatures and mirror feed | 14 | 25 | 14 | 23 | 10 |
| Response of the long poll, and verification | 12 | 35 | 12 | 46 | 10 |
| Total | 368 | 628 | 279 | 424 | |

Only offers and batching were far from their floor. The long poll opens during replication and costs nothing. The measure starts when the client reads the last piece of its blob. Smaller pieces would shorten the first stage on paper only, so they are unchanged.

## Each change

p99 in seconds, one figure per run. Runs were consecutive, not simultaneous.

| Variant | Median | p99, healthy | p99, crash |
| --- | --- | --- | --- |
| Before | 0.37-0.44 | 0.63, 0.85 | 0.78, 1.70 |
| Batching from the oldest update, alone | 0.40 | 0.69 | 0.93 |
| Late streaming, alone | 0.35 | 0.78 | 1.56 |
| Both | 0.31-0.40 | 0.45, 0.46, 1.33 | 0.51, 0.92, 0.83 |
| Both, after the pacer was added | 0.28 | 0.51, 0.62 | |
| The same, with stream limits that ignore the transfer limit | 0.28 | 0.42 | 0.44 |

Machine load hides each single gain in the totals; the stages show them. In the run with 1.33 s every stage was slow. The worst receipts of a crash, 2 to 16 s, are mostly those of units that must upload again.

Two runs of the unchanged `scenarios/links/cellular.toml`, on disk, saved every timely update without a violation:

| Run | Median | p99, healthy | p99, crash | Publication, healthy | Two down |
| --- | --- | --- | --- | --- | --- |
| Both changes, load average about 140 | 0.35 | 0.71 | 1.46 | 3.5 | 4.7 |
| Final, load average about 80 | 0.31 | 0.51 | 0.92 | 2.2 | 1.2 |

The healthy round misses the publication target of 1.5 s. Its summary had a block time of 0.8 s after the deadline; the cause of the rest is not isolated. No measured round follows the second one, so its model download had less competition.

## Streaming replication

Store-and-forward spends a consent round trip, TCP slow start and 72 ms of link time after the last byte. A *stream* is the same `PUT`, started early and read from the partial file. It withholds the last byte until the entry store has verified the blob and the scheduler has chosen that peer. Otherwise it expires, and an ordinary offer follows.

| | Store-and-forward | From the first byte | Last 0.5 s (kept) |
| --- | --- | --- | --- |
| Commit | Parent of `46a0ae5`; still the fallback | `e26371e` | `46a0ae5` |
| Cellular: last byte to certificate, p50 | 114-136 ms | 39 ms | 25-54 ms |
| Cellular: depot egress per saved update, with audits | 15.5-15.6 MB | 17.1 MB | 15.5-15.9 MB |
| Cellular: unused streams | | 26% | 3-4%; 0.5% without dropout in mid-upload |
| Cellular: mean time in a peer's slot | One transfer | 6.7 s | 0.5 s |
| Burst of 300 units at 200 Mbit/s: transfer time | 22.3-25.1 s | 25.6-31.3 s | 21.4-24.4 s |
| Burst: egress per saved update | 18.3-18.9 MB | 22.1 MB | 18.4-18.9 MB |

Either kind lets a sampled unit put one unverified partial blob per entry store and round on four peers. A late stream holds it for at most 0.9 s. The measured variant of `e26371e` predates the pacer, and also exempted streams from the congestion signal of that time.

- My first rule, no stream while the link is busy, let streams start at the opening of a burst: 200 of 580 expired at 1,000 Mbit/s. Requiring three idle seconds was already part of that run, and alone gained nothing at 200 Mbit/s (132 expired instead of 119). With a minimum upload age of 1 s as well, 16 of 112 expired. At 200 Mbit/s, the age alone left 76, and both rules 32.
- The pacer keeps the transfer limit at 11 to 16 on an unsaturated link. Stream limits derived from it suspended streaming whenever two uploads ended together. I first suspected CUBIC's slow start, but a lead time of 1 s changed nothing (p99 0.47 and 0.60 s).

## Batching

The interval used to count from the last commit, so an update waited up to 280 ms. Counted from the oldest pending update, 150 ms gives the same number of blocks, because the idle time before that update also separates blocks. The cost is 20 ms at the median, and a lone update now waits the whole interval.

Latency is one scaled round each. Growth is `measureRoundGrowth` for 2,000 updates, with the block count of simulated random arrivals over 300 s. The same simulation predicted the scaled runs' counts within 8%.

| `min_block_interval` | p50 | p99 | Blocks, scaled run | Blocks, full round | Growth |
| --- | --- | --- | --- | --- | --- |
| 0 | 0.22 s | 0.74 s | 294 | 1,951 | 2.48 MB |
| 50 ms | 0.26 s | 0.59 s | 251 | 1,500 | 2.23 MB |
| 100 ms | 0.27 s | 0.43 s | 217 | 1,199 | 2.05 MB |
| 150 ms | 0.31 s | 0.60 s | 182 | 1,000 | 1.94 MB |
| 250 ms | 0.38 s | 0.57 s | 147 | 749 | 1.80 MB |
| 500 ms | 0.51 s | 0.78 s | 87 | 462 | 1.63 MB |

The default is 150 ms, the shortest within 2 MB. Arrivals spaced evenly just above it would get a block each, as in the first row.

## Publication with uploads at the deadline

Seconds after the deadline, for three full-size rounds of `scenarios/links/200-two-down-deadline.toml`. The target is 5 s.

| | Cutoff | Summary | Client holds the model |
| --- | --- | --- | --- |
| Before | 0.07-0.23 | 0.9-1.6 | 12.3 (starved of CPU), 5.5, 6.0 |
| With these changes and an early version of the pacer | 0.07-0.28 | 0.7-0.8 | 2.3, 1.7, 1.8 |

Most of the time was the model download beside the next round's downloads, which yielded for only 400 ms. The first run had a period of 210 s and a retention of one round, so two of its audits found their blobs expired.

## Slow units near the deadline

Some late units sent 2.4 to 2.7 MB without completing one copy. The first depot had two thirds of the time left, so they cancelled an upload that would have met the deadline. It may now take all of that time if the measured link needs it. With 200 units of 0.8 to 1.3 Mbit/s and a 40 s round, simultaneous runs saved 92 updates before and 159 after.
