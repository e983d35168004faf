# Targets of release 0.3

[performance.md](../docs/performance.md) has the methods. Commas separate rounds, and semicolons runs.

## Final code

These runs are of 9d648f3f. Those on one machine alternate with 0.2.0.

| Target | Result | Verdict |
| --- | --- | --- |
| Reference, two hostile, worst of 20 at 40 s: 26.5 s | 27.8, 27.4, 27.4, 26.3, 27.4, 27.0, 26.9, 27.1, 27.2, 27.0, 27.4, 27.4, 26.5, 27.3, 28.1, 28.7, 27.6, 28.1, 29.0, 28.9. One unit missed the second round. Publication mostly took 1.1 to 1.8 s, because its reader was also auditing. At 300 s: 31.07, 27.22, 27.11; 27.23, 25.89, 25.85. The first of those runs had much steal time, and one download set its first round. | Missed |
| Reference, healthy: 19.5 s | 20.11, 19.62, 19.75 | Missed |
| Unsliced at 300 s: 4.3 s | 4.77, 4.50, 4.59 | Missed |
| Two cores per depot: 5 s | 1.86; 3.27; 1.70. 0.2.0: 2.95; 15.81; 2.30. The second runs had 8 and 28% steal. | Measured only healthy and on one machine |
| Machines with two cores: 10 s | 11.04, 11.37, 9.44; sliced 5.44, 4.44, 4.75 | Missed; the earlier build met it on other machines |
| Overload: 85% of the peak, then 99% | [Below](#overload-on-three-machines) | Met for descriptors and healthy links |
| After a restart or partition: 99% | 1,000 of 1,000 after eight of nine faults; 909 once on the slowest machine | Met on two of three machines |
| Lossy links: 143 s, audit 45 s | 190.2; 190.8 s, and audits of 35.8; 35.0 s, emulated | Missed; met for the audit |
| A third of the CPU | Unsliced burst 59 (51-84) against 76 (68-108) core-seconds. Spread was not repeated. | Missed |
| Reference, tmpfs, two dead: 3.8 s | 7.82, 6.16, 6.09; 8.07, 5.63, 5.98; 7.60, 5.75, 5.99. 0.2.0: 10.61, 7.95, 5.01; 6.01, 4.54, 4.49; 6.36, 4.51, 4.41 | Missed, and **slower than 0.2.0** |
| Failures at the peak: 25.0 and 5.0 s | Killed, paused, cut off: reference 23.21; 23.66; 23.58, unsliced 4.63; 4.89; 8.05 | Met, except for the unsliced partition, whose cause is unknown |
| Unequal links, readers and slow units no worse | 34.54, 32.30, 32.73 s; beside readers 22.43, 21.66 s; 1,381 of 1,381 cellular updates saved | No loss against the [earlier figures](figures-before-0.3.md), which were emulated |
| Nothing else gets worse | A unit moves 4.20 to 4.23 instead of 4.17 MB beside hostile depots. Commit bursts, p99: 217 to 241 against 166 to 183 ms for 1,400, and 1.29 to 1.33 against 1.04 to 1.07 s for 14,000. An audit on loopback takes 4.5 instead of 1.2 s, which matches the limit of 128 MiB/s per address and store. | Missed |
| Compact: 2.0 s hostile, 1.5 s healthy | At 300 s: 3.55, 2.36, 2.52 and 2.13, 2.21, 2.04. Stalling at 8 s: 2.56, 2.48, 2.51. Cold fleet: 6.18, 6.00, 6.11 | Missed |
| 100 rounds at 4 s | All updates saved, in 2.14 to 3.64 s. The first audits took about 1.1 s. Once they reached into the next round they took 3 to 6 s, and 19 expired. | Missed for the audits |
| 62,000 lines of product code | 70,207; see [code-size.md](code-size.md) | Missed |

The other targets were not measured again, and are in the tables of the earlier builds. Flow control has not shrunk since.

The lossy round had taken 151 s in a single earlier run, so I suspected a regression. With 1,100 sampled units, on a machine each, 2172ff34 took 83; 89; 85; 81 s and the final code 94; 84; 82 s.
Without its changes to the race, the holders or the transport, it took 82; 85 s, 86; 82; 116 s and 80; 82; 82 s.
At full size, with three runs at a time on 32 Intel vCPUs, 2172ff34 took 205; 168 s and the final code 161; 165 s, or 163 and 168 s without the first two changes.
The last 1% of the units added 40 s to the run of 205 s. So no regression showed, but the runs of 190 s are unexplained.

### Overload on three machines

Updates saved in the rounds above the capacity, and after the bar in the next normal round. 0.2.0 was not run again; [it fell to zero](overload-scenarios.md#results).

| Scenario | Machine 1 | Machine 2 | Machine 3 |
| --- | --- | --- | --- |
| `cpu-short`, then of 125 | 280-412 / 96 | 279-435 / 84 | 88-270 / 32 |
| Hostile | 167-350 / 72 | 203-302 / 95 | 75-174, after 250 / 47 |
| `memory`, then of 300 | 879, 636 / 300 | 882, 514 / 300 | 391, 281, after 600 / 173 |
| Hostile | 881, 440 / 300 | 522, 410, after 600 / 285 | 413, 254, 299 / 168 |
| `disk`, then of 40 | 59-70 / 40 | 56-72 / 40 | 55-74 / 40 |
| Hostile | 47-57 / 40 | 43-57 / 40 | 44-59 / 40 |
| `link`, then of 115 | 253-270 / 115 | 240-265 / 115 | 245-259 / 115 |
| Hostile | 163-194 / 115 | 177-184 / 115 | 173-178 / 115 |
| `descriptors`, of 2,000, then of 100 | 2,000 / 100 | 2,000 / 100 | 1,580 / 100 |
| Hostile | 2,000 / 100 | 1,867 / 100 | 1,283 / 100 |

These shares are lower than the earlier ones, but side by side on three further machines, 2172ff34 and the final code saved about the same: in `memory`, 314; 643; 616 and 357; 686; 581 of 2,500.

# Earlier builds

Runs on separate machines are single runs of 79fbcb1f, and those on one machine alternate 919d1086 with 0.2.0, unless stated. Two product changes followed both: 27caf46a and c363b64a,
[below](#the-last-two-changes). Here, *final* means c363b64a.

## Data path

| Target | Result | Verdict |
| --- | --- | --- |
| Reference, two hostile, worst of 20 at 40 s: 26.5 s | 26.8, 28.0, 27.0, 27.6, 27.8, 27.9, 30.3, 29.1, 28.6, 29.8, 28.9, 28.1, 28.6, 29.7, 28.7, 27.8, 28.8, 27.8, 29.2, 28.7; audits overlapped the next round. At 300 s: 26.55, 27.17, 26.56. 0.2.0 at 40 s: 28.4, 26.3, 26.0 | Missed, and no faster than 0.2.0 |
| Reference, healthy: 19.5 s | 20.6, 20.9, 20.7; 0.2.0: 21.4, 21.0, 22.2 | Missed |
| Unsliced at 300 s: 4.3 s | 5.26, 4.93, 4.97 | Missed |
| Two cores per depot: 5 s | 1.91; 2.06; 2.19. 0.2.0: 2.37; 2.25; 2.67 | Measured only healthy and on one machine |
| Machines with two cores: 10 s | 9.94, 8.97, 9.12 at a period of 25 s, final code; compact 6.23, 5.39, 5.51. An earlier build saved 61 to 76% at 15 s. | Met |
| Overload: 85% of the peak, then 99% | [54 to 100%, then 74 to 100%](overload-scenarios.md#results); lower on Intel cores, below | Met only for healthy descriptors and disk requests |
| After a restart or partition: 99% | 1,000 of 1,000 after each of three faults, in two runs, one of the final code. On saturated cores, an earlier build saved 508 after the long outage. | Met with free cores |
| Lossy links: 143 s, audit 45 s | 151 s and 113 s in one emulated round of the final code. 0.2.0, emulated on another machine: 171 and 220 s | Missed |
| A third of the CPU | Burst 61 (59-65) against 75 (71-91) core-seconds, or 49 with slices. Spread 103; 127; 142 against 175; 184; 226, the last two pairs with 7 to 19% steal | Missed |
| 450 disk requests a second | 212 to 289 in the benchmark of the packs | Met |
| Reference, tmpfs, two dead: 3.8 s | 8.77, 7.09, 7.51; 9.70, 7.51, 7.04; 8.23, 6.54, 7.30. 0.2.0: 9.92, 7.83, 4.60; 6.16, 5.55, 4.81; 6.05, 4.23, 4.34 | Missed, and **slower than 0.2.0** |
| Reference on a disk: 1.3 times its writes | 19.4; 18.1; 23.7 s, or 1.43; 1.07; 1.78 times. 0.2.0: 29.4; 29.7; 28.1 s | Met in one of three runs |
| Catch-up of 5,000: 8 s | 4.8 to 5.5 s, earlier build; 0.2.0: 4.9 to 5.0 s | Met, without a gain |
| Flow control: 2,500 lines, 60 constants | 5,175 and 176. The same counter gives 4,622 and 173 for 0.2.0. | Missed |
| Nothing else gets worse | Commit bursts, p99: 202 to 260 against 163 to 188 ms for 1,400, and 1.31 to 1.33 against 1.03 to 1.21 s for 14,000. Failures at the peak are unmeasured. | Missed |

## Scale

| Target | Result | Verdict |
| --- | --- | --- |
| Loss within 1%, and 2.5% at `min_updates` | At most 0.42% and 0.91% with 2M parameters, [three seeds](sliced-updates.md#full-cohorts) | Met for 30 to 100 rounds |
| Attacks no worse | Equal at stops; the released model is up to 0.7% worse | Missed for the model |
| Compact: 2.0 s hostile, 1.5 s healthy | At 300 s: 3.20, 2.93, 2.81 and 2.06, 2.18, 2.02. At 8 s: throttling 2.5, 3.0, 3.0, 3.0; stalling 3.02, 4.13, 2.97 (919d1086) | Missed |
| Twice as fast as the central server | It took 4.64, 4.12, 5.02 s on other machines: about 1.5 times our throttled round | Missed |
| 100 rounds at 4 s | 30 rounds on separate machines (b4184a15), the worst 4.01 s. A run of 100 there was cut off before its report. On one machine, whose cores were shared with the units and with fault tests, three rounds saved about 1,400 updates and the other 98 only 12 to 745, so most were void. | Not shown |
| 200,000 units: 15 s | 13.8, 14.2 (b4184a15) | Met |
| A million units: 1.25 times the roofline | 32.2 s, or 1.25 times, in one round (about 93d57785) | Met, barely |
| 250,000 catch up in 120 s | 92,545 at their only attempt | Missed |
| Depot links of 10 Mbit/s | All 1,393 saved in 197 s and audited; 10 final probes of content failed | Met for the round, missed for readers |
| 20 GB per depot and day | Mean 18.5, fullest 20.0, extrapolated from six rounds like the next three rows | Met |
| 350 MB per unit and month | 366 with packet headers; 403 with the scenario as written | Missed |
| Audit of a day: 20 GB, 2 min | 22.8 GB, or 17.4 without model downloads; 81 to 86 s from an archive, 4.3 min beside live stores | Missed by default; met from an archive |
| A million files a year | 0.74 million | Met |
| 62,000 lines of product code | About 69,900; a search found no dead code | Missed |

The runs of a cold fleet and of failures at the peak on separate machines were ended by too short a time limit, before their reports.

## Large blobs on saturated cores

Reference rounds on tmpfs with two dead depots are limited by the processors. Core-seconds of the stores in three rounds on 32 Intel vCPUs, one profile each:

| Work | 0.2.0 | Final |
| --- | --- | --- |
| All | 554 | 744 |
| Garbage collection, with assists | 15 | 100, and 18 for returning memory |
| Copying memory | 18 | 54 |
| Scheduler | 29 | 44 |

0.2.0 wrote each segment to the blob's file. A pack needs the whole blob, so segments wait in 96 MiB of buffers or a temporary file, and are
copied once more. Those buffers bring the live heap to the memory limit. The collector then runs almost continuously and empties the buffer
pools, whose refills are about 60% of all allocated bytes. Admission is not the cause: without its throttling, rounds took 11.6 to 13.2 s against 10.7 to 14.5 s on a shared machine.
With a limit of 2,000 MiB they took 7.0 to 13.5 s. Writing packs directly from the segments, with a fixed set of buffers, was not tried.

## The last two changes

Both were measured on 32 Intel vCPUs of a busy host.

| Change | Before | After |
| --- | --- | --- |
| Size write batches for at most 125 MB/s. Two alternating runs of the round above. | 10.2, 12.4, 10.5; 12.1, 11.8, 11.4 s; store peak 568; 588 MiB | 10.1, 11.3, 8.5; 11.5, 10.8, 9.6 s; 472; 454 MiB. 0.2.0: 7.3, 5.6, 5.5; 7.4, 6.3, 5.4 s |
| After eight punctual batches, admission grows by one request per batch. Updates saved in all of `cpu-short`, four runs, which also had the first change. | 16, 18, 24, 25%; next normal round 28, 34, 90, 93 of 125 | 16, 19, 21, 26%; 42, 43, 44, 87 |

The second one restores the test limit that bbe47087 had relaxed, and changes nothing else beyond the noise.

Eight of the eleven fault scenarios of the tests missed their saved fractions in a run beside the promise check, at load averages of up to 700. I suspected that admission
mistakes the load of other processes for its own. But beside 40 busy loops on four cores, two of those scenarios saved every update. Shrinking a batch only while the process has
runnable goroutines gained nothing there or in `cpu-short` (24 to 28% against 18 to 28%), and never shrinking it collapsed to 0 of 5,000. That failure remains unexplained, except by the lack of cores.

`faults/outages.toml` also failed once in a whole test run: the round after the kill of all depots saved 2 of 100. The kill came about 0.15 s late, so that round of 4 s was already open,
and the 2 s of the outage began only after 0.49 s. The validators had a quorum 0.65 s before its deadline. The harness now replaces only changed condition files before a fault, which an
independent check found as strict as before. That check measured only 10 to 42 ms for those files, and attributes 0.32 s to waiting for the killed processes, so the failure can recur.

## The fault scenarios fill 32 cores

In the next run of the external tests, `outages` passed, but `stopped-pairs`, `lost-disks` and `partition` saved 69, 89 and 68.9% instead of 99, 99 and 70%. They lost updates in their first
rounds, while 13 networks and two other tests started on 32 Intel vCPUs. No limit was changed, and the tests were not given more cores. Without the two other tests, all four runs below passed,
with 85% of the cores busy and up to 540 runnable threads.

| Variant | Mean transfer time of the first two rounds, s | Depot CPU per round, s |
| --- | --- | --- |
| Unchanged, two runs | 3.51; 3.35 | 9.8; 9.7 |
| Admission ignores a late timer unless goroutines are runnable | 3.29 | 9.4 |
| `GOMAXPROCS=8` | 3.32 | 9.1 |

Neither is kept. The profile is flat: system calls take 20% and futexes 7%. A round of only 150 small updates costs that much, so the fixed cost of a network has to fall; see [busy-machine.md](busy-machine.md).
