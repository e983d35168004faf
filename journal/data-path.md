# CPU and memory of the data path

This follows [compact-bottlenecks.md](compact-bottlenecks.md). [figures-before-0.3.md](figures-before-0.3.md#one-machine) has the final figures.

**Problem.** On one machine with 32 cores, the reference workload took 8.2 to 11 s against 4.6 to 7.2 s in release 0.1.0. A compact round took 4.3 s, with stores of 763 MB.

Figures are single runs on such machines, which differed between the tables. Other changes landed in between, above all the announced sample, which removed 18,000 check-ins from the opening of a round. Core-seconds are per round and for all stores, from profiles.

## The cause was concurrency, not the cost of a segment

I began with the three remedies that the earlier profile suggested:

| Change | Effect in the profile |
| --- | --- |
| One write per segment. `net/http` and `crypto/tls` made up to five; they are now joined below TLS. | Not isolated |
| Norms and a checksum that accept segments in any order | Removes the second read of each blob: 1.0 core-seconds of a compact round |
| One proof per window, or after 40 ms, instead of one per 10 ms | At half a window, signing fell from 1.4 to 0.7 core-seconds of a compact round |

The reference workload still took 7.7 s against 4.7 s. Its timeline showed why. All downloads ended within 2 s, and then all 1,400 uploads ran at once: admission follows the link, and loopback has no limit. Each store held 2,500 descriptors, opened a connection for most replicas and found its buffers cold. Units saw slow sources and moved to others. Release 0.1.0 had refused work instead.

| Experiment, two rounds on a noisy host | Transfer, s | Store peak, MB |
| --- | --- | --- |
| No limit | 11.3, 9.0 | 417 |
| At most 48 uploads per store | 7.0, 5.7 | 335 |
| At most 16, profiled | 8.2, 6.9 | 332 |
| At most 16, hedge delays eight times as long | 6.5, 4.7 | 332 |
| At most 16, a unit's window of 32 segments | 6.5, 4.5 | 333 |
| Compact, no limit | 2.3, 2.3 | 374 |
| Compact, at most 32 | 1.9, 1.7 | 332 |

The host withheld 100 to 160 core-seconds in the first three runs and under 45 in the others, so the hedge delay and the window gain less than it seems. Both protect units from hostile depots, and stayed.

A plain limit would let 20 cellular units block a store. Two designs avoid that:

- **A window of unacknowledged bytes.** Rejected. With 1 to 6 MB it left 880 to 1,740 descriptors against 1,120 to 1,200 without it, on eight cores. Starved units delay their first segment, so the backlog is not where the store can count it.
- **Slots with leases.** Chosen. A transfer holds one of 20 slots until it ends, or for its size at a twentieth of 1,120 Mbit/s. Above that rate, admission follows completions. Below it the slots do nothing, whoever holds them, so they cannot help a machine that is slower still.

With slots for uploads, the reference transfers took 6.0, 4.9 and 5.0 s against 4.5, 3.8 and 3.8 s. Downloads still ran ahead, so each unit queued twice at several depots and made 8 to 9 requests instead of 4.5. They got slots too.

That, one proof per whole window and a shorter queue of the polls at the opening gave 5.5 and 4.1 s against 4.3 and 3.6 s. A compact round fell from 2.4 to 1.9 s, and its publication from 0.4-0.6 to 0.25 s. Ten slots instead of 20 made no difference: 5.5 and 4.4 s with the profiler, and 1.8 s.

The delay of a busy processor also counted as the link's first measurement, after which the capacity grew by under 1% per interval. It now grows quickly again after ten intervals without a queue. That was not timed alone.

**Remaining gap.** In the final runs, later rounds are 0.3 s slower than in release 0.1.0, which is about the 9 core-seconds of the proofs of progress. The first round is 0.8 to 1.1 s slower. In it, all 20,000 units wait, fetch the configuration and disconnect, and the capacity starts at 25 MB/s; these causes are not isolated. One compact run, during which the host withheld over 1,000 core-seconds, ended without a report, and its error was not kept.

## Work at the opening of a round

On separate machines, the first unit held its model after 0.85 to 1.5 s, while the links were idle.

| Change | Gain |
| --- | --- |
| Patch codes through a table instead of branches, and pooled buffers | Encoding 8.0 to 6.4 ms and applying 5.6 to 4.3 ms in the benchmark. In a round, packing fell from 2.5 to 1.0 core-seconds, and unpacking from 2.5 to 0.5. |
| Patches are encoded once the model is computed, for the bases that the last round asked for | Encoding on request fell from 5.1 core-seconds to 1.2-2.0, on different machines |
| Blobs are added to sums in passes, after two thirds of the time until the speculation, at most 7 s. With half and 5 s, a pass fell into the first reference round. | Moves 3 to 4 core-seconds of a compact round, and 18 of a reference round, behind a burst |
| Extensible structures are encoded once instead of three times per level; a unit hashes its update once | Not isolated |

The second and third change move work out of the timed part of a round and do not remove it, so the manual also gives the CPU time of a whole run. With uploads until the deadline, patches have only the time from the model to its summary.

## Memory

The largest live heap fell from 292 to 178 MB between two compact runs, and the default soft limit from 600 to 300 MiB.

| Change | Live heap |
| --- | --- |
| A running sum is kept in the encoding that peers download, and decoded only while blobs are added | 58 MB less |
| Slots: fewer connections, and 13 to 15 holder sets instead of 21 | TLS and HTTP buffers 47 to 25 MB; encoded sums 37 to 21 MB |
| Sums of holder sets are freed with the round if five depots have signed the total; old patches before new ones are encoded | Up to 55 and 17 MB less when a round opens, computed from their sizes |

The lower limit alone left the peak at 463 MB. If updates of all holder sets commit in the last 10 s, both forms of each sum exist again.

## On separate machines

These runs of `compact.toml` alternated on seven depots of eight cores at 1,000 Mbit/s with BBR, with 16 cores for all units.

| Soft memory limit | Transfer, s | Publication, s | Store peak, MB | Store CPU per run, s |
| --- | --- | --- | --- | --- |
| 600 MiB | 3.4, 3.4, 3.9 | 0.9, 0.6, 0.8 | 654 | 533 |
| 300 MiB | 3.8, 3.9, 3.7 | 0.6, 0.9, 1.2 | 369 | 594 |
| 600 MiB | 3.8, 3.3, 3.9 | 0.8, 1.0, 0.9 | 650 | 513 |

The lower limit thus costs about 13% more CPU and up to 0.25 s of the worst round. The first 1% of units now hold their model 0.15 s after the first head, but the round gained nothing from that: a run 80 minutes earlier, with a period of 12 s and before prepared patches and slots, took 3.5 to 3.8 s plus 0.5 s. The summary commits 0.1 s after the deadline, so most of the publication is the download of the model, which now competes with transfers from its start. That cause is not confirmed. A saved update still takes about nine requests.

## Not built

- **Multiplexed replica streams.** The profile put requests, connections and their goroutines at about a fifth of a store's time, and slots removed the handshakes and much of the memory. One connection also carries only 20 MB/s at 20 ms and about 1 MB/s at 0.1% loss, and one slow blob would delay the others.
- **Small blobs in memory.** It would save about 1 core-second, for 254 KB per transfer of a cellular unit.
- **A table of byte pairs for the norms.** It took 0.47 to 1.15 ms per blob against 0.49 to 0.68 ms on a busy machine.
