# Phase tables on separate machines

## The question

How does the main job run at full size, and where are the limits of the National, Large and Storm workloads? One machine cannot say. Its 32 cores hold all fourteen daemons and the fleet, so the processors bind there, while the targets assume that each depot has 8 cores and a link of 1,000 Mbit/s. A million simulated units alone need about 80 cores and 150 GB.

The smallest setup that answers it has seven depot machines with 8 cores, four such load machines for Default and Large, and ten for National and Storm.

## Method

The runs use the commands for [several machines](../docs/scenarios.md#several-machines) and the files in [scenarios/targets](../scenarios/targets). Each machine is a virtual one with 8 AMD EPYC cores and 32 GB. Links are tunnels that use those cores, with 1,000 Mbit/s per depot, a round trip of 20 ms, an MTU of 60,000 bytes and BBR. Every figure is from `fedledger-bench report`, whose [definitions](../docs/scenarios.md#where-the-time-goes) include the limit. A column is the worst round of one run.

## Release 0.4.0: Default

The product code is that of 4a8cef51. The period is 20 s instead of 300, so the check-ins are 15 times as dense. All four runs saved every update, and passed their audits and the promise check.

| | Healthy | Two hostile | Healthy, first machines | Two hostile, first machines |
| --- | --- | --- | --- | --- |
| **Round time**, s | **2.32** | **2.63** | **2.94** | **9.8** |
| Of which publication | 0.33 | 0.39 | 0.47 | 0.48 |
| All rounds of the run | 2.21, 2.05, 2.32 | 2.63, 2.32, 2.25 | 2.94, 2.46, 2.88 | 4.6, 9.8, 3.9 |
| **Limit** / with prefetch | 1.24 / 0.86 | 1.55 / 1.02 | 1.28 / 0.88 | 1.61 / 1.04 |
| Downloads + replicas, MB | 446 + 236 | 443 + 234 | 451 + 232 | 455 + 233 |
| Honest links × measured MB/s | 7 × 124 | 5 × 125 | 7 × 120 | 5 × 120 |
| Saved of expected | 1,407 of 1,407 | 1,398 of 1,398 | 1,382 of 1,382 | 1,392 of 1,392 |
| Whole period: MB / depot core-seconds | 1,203 / 67 | 1,166 / 68 | 1,268 / 83 | 1,198 / 77 |
| Connections per sampled unit | 2.8 | 3.0 | 3.1 | 3.2 |
| Store peak, GB | 0.38 | 0.35 | 0.37 | 0.36 |
| **Units that have finished, s: 50% / 90% / last** |  |  |  |  |
| Know of the round | 0.28 / 0.55 / 0.99 | 0.34 / 0.56 / 0.96 | 0.39 / 1.20 / 1.70 | 0.30 / 0.56 / 2.03 |
| Hold the model | 0.67 / 1.20 / 1.61 | 0.77 / 1.27 / 1.57 | 0.87 / 1.46 / 1.98 | 0.93 / 2.46 / 9.1 |
| Have sent the last byte | 0.77 / 1.31 / 1.64 | 0.88 / 1.37 / 1.60 | 0.99 / 1.57 / 2.02 | 0.99 / 2.66 / 9.2 |
| Hold a receipt | 1.25 / 1.67 / 1.99 | 1.45 / 1.95 / 2.24 | 1.87 / 2.15 / 2.47 | 1.41 / 3.1 / 9.3 |
| **Single requests, s: median / p99** |  |  |  |  |
| Download | 0.33 / 1.13 | 0.41 / 1.17 | 0.43 / 1.27 | 0.58 / 3.3 |
| Upload to its last byte | 0.07 / 0.32 | 0.07 / 0.31 | 0.07 / 0.33 | 0.07 / 0.88 |
| Last byte to receipt | 0.45 / 0.79 | 0.56 / 1.29 | 0.88 / 1.49 | 0.38 / 1.31 |
| **Time of the units up to 90% of the receipts, %** |  |  |  |  |
| Computing / receiving / sending | 0 / 21 / 0 | 0 / 11 / 0 | 0 / 12 / 0 | 0 / 34 / 0 |
| Waiting for the notice / download / upload / receipt | 25 / 10 / 7 / 37 | 23 / 19 / 6 / 41 | 24 / 13 / 5 / 47 | 20 / 15 / 6 / 25 |
| Their machines: cores busy / stolen | 38-42 / 2-52 | 42-51 / 1-26 | 38-47 / 1-48 | 23-31 / 18-61 |
| **Time of the honest depots up to the same 90%, %** |  |  |  |  |
| Computing / sending / on disk | 26 / 41 / 0 | 10 / 55 / 0 | 46 / 32 / 0 | 21 / 30 / 0 |
| Idle while units are at the notice / download / upload / receipt | 5 / 6 / 2 / 20 | 9 / 3 / 1 / 22 | 5 / 2 / 1 / 14 | 4 / 25 / 5 / 16 |
| Cores busy / stolen / in fsync | 29-34 / 5-41 / 7-24 | 32-39 / 4-10 / 6-10 | 24-41 / 0-64 / 4-44 | 23-27 / 2-25 / 5-13 |
| MB/s sent | 57-85 | 74-83 | 18-90 | 49-55 |
| **Why the last were last: first 90% / last 10% / last unit** |  |  |  |  |
| Notice, s | 0.29 / 0.50 / 0.69 | 0.34 / 0.48 / 0.49 | 0.41 / 0.80 / 0.71 | 0.32 / 0.43 / 0.25 |
| Download, s | 0.35 / 0.85 / 0.90 | 0.43 / 0.78 / 0.90 | 0.43 / 0.81 / 1.27 | 0.65 / 2.55 / 8.9 |
| Upload, s | 0.09 / 0.09 / 0.03 | 0.09 / 0.09 / 0.04 | 0.10 / 0.09 / 0.04 | 0.10 / 0.21 / 0.02 |
| Receipt, s | 0.49 / 0.30 / 0.37 | 0.63 / 0.62 / 0.82 | 0.94 / 0.53 / 0.45 | 0.44 / 0.56 / 0.16 |
| Traffic, MB | 0.29 / 0.37 / 0.55 | 0.31 / 0.33 / 0.43 | 0.31 / 0.35 / 0.40 | 0.31 / 0.37 / 0.42 |
| Failed requests | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 |
| Prefer a faulty depot, % | 0 / 0 / 0 | 66 / 67 / 0 | 0 / 0 / 0 | 68 / 68 / 100 |
| On one load machine, % of the first 90% / last 10% | 29 / 100 | 29 / 100 | 29 / 83 | 29 / 100 |

- **The round is 1.7 to 1.9 times its limit, and sending is only 41 to 70% of the depots' time** in the first two runs. The links idle at the start, until units know of the round, and at the end, while units wait for blocks. A unit spends 28 to 55% of its time between its last byte and its receipt, where message delays need about 0.2 s. Prefetch would remove a third of the limit.
- **Hostile depots can cost much more than in the second column.** In the first round of the first hostile run, the median receipt came 2.4 s after the last byte, and the round took 4.6 s. In the other five hostile rounds that median was 0.4 to 0.8 s. The runs did not record who led, so a hostile leader is only the likely cause.
- **The last were mostly on a slower machine.** In 10 of the 12 rounds, 62 to 100% of the last tenth ran on one of the four load machines. In the round of 9.8 s, one load machine had 61% of its CPU time stolen, and the slow stage was receiving. That tail belongs to the test setup, not to the product. The last also had up to 41% more traffic, as an older copy has a larger patch.
- **Steal does not show under a steady load.** A test with all cores busy for 3 s found at most 6% on the first machines, and the rounds then lost up to 64%. A load that sleeps every 2 ms found mostly the same machines as the rounds. The first two columns are from the best 11 of 17 machines by that test, and some of those still lost 40 to 50% during a round. A gain of under 0.5 s needs alternating runs on the same machines.

## Release 0.4.0: Large, National and Storm

Large ran at a period of 90 s, and the others at their real 120 s. Large and National saved every update, and passed their audits and the promise check. The Storm run was ended during its last audit, so it says nothing about retrievability; its first two audits passed, and its record violates no other promise.

| | Large | National | Storm: before | During | After |
| --- | --- | --- | --- | --- | --- |
| **Round time**, s | **39.1** | **49.1** | **27.6** | **272** | **147** |
| Of which publication | 9.4 | 1.79 | 4.7 | 1.87 | 4.0 |
| All rounds of the run | 39.1, 34.9 | 49.1, 49.0 | 27.6, 272, 147 | 27.6, 272, 147 | 27.6, 272, 147 |
| **Limit** / with prefetch | 28.1 / 14.6 | 47.9 / 15.2 | 28.9 / 9.8 | 28.9 / 9.7 | 27.5 / 9.1 |
| Downloads + replicas, MB | 10,708 + 4,733 | 21,779 + 5,366 | 12,545 + 3,545 | 12,578 + 3,498 | 12,035 + 3,232 |
| Honest links × measured MB/s | 5 × 118 | 5 × 115 | 5 × 113 | 5 × 113 | 5 × 113 |
| Saved of expected | 1,400 of 1,400 | 8,449 of 8,449 | 21,164 of 21,164 | 20,877 of 20,975 | 19,294 of 21,349 |
| Whole period: MB / depot core-seconds | 20,695 / 1,026 | 32,175 / 1,004 | 23,308 / 1,107 | 36,123 / 2,367 | 29,459 / 1,676 |
| Connections per sampled unit | 8.0 | 5.3 | 8.4 | 9.1 | 9.2 |
| Store peak, GB | 4.3 | 2.15 | 2.18 | 2.18 | 2.18 |
| **Units that have finished, s: 50% / 90% / last** |  |  |  |  |  |
| Know of the round | 0.27 / 0.57 / 18.4 | 19.2 / 35.7 / 41.7 | 9.9 / 18.6 / 22.0 | 11.3 / 20.7 / 109 | 12.4 / 34.7 / 149 |
| Hold the model | 14.9 / 25.8 / 29.3 | 21.8 / 39.3 / 47.0 | 10.8 / 19.4 / 22.5 | 13.5 / 25.7 / 196 | 14.3 / 36.3 / 127 |
| Have sent the last byte | 15.7 / 26.3 / 29.4 | 22.1 / 39.5 / 47.0 | 11.0 / 19.4 / 22.5 | 13.7 / 26.5 / 148 | 15.3 / 36.4 / 134 |
| Hold a receipt | 16.5 / 27.2 / 29.8 | 22.6 / 40.3 / 47.3 | 12.3 / 20.1 / 22.9 | 15.8 / 30.7 / 270 | 16.7 / 37.3 / 143 |
| **Single requests, s: median / p99** |  |  |  |  |  |
| Download | 14.5 / 28.3 | 0.96 / 37.6 | 0.51 / 4.9 | 1.55 / 22.1 | 1.48 / 16.3 |
| Upload to its last byte | 0.64 / 1.76 | 0.20 / 0.47 | 0.06 / 0.36 | 0.08 / 4.4 | 0.07 / 2.73 |
| Last byte to receipt | 0.81 / 1.46 | 0.59 / 1.65 | 0.82 / 3.7 | 1.30 / 21.2 | 0.76 / 6.9 |
| **Time of the units up to 90% of the receipts, %** |  |  |  |  |  |
| Computing / receiving / sending | 0 / 6 / 3 | 0 / 2 / 1 | 0 / 2 / 0 | 0 / 7 / 0 | 0 / 8 / 0 |
| Waiting for the notice / download / upload / receipt | 2 / 83 / 1 / 5 | 86 / 9 / 0 / 3 | 82 / 6 / 1 / 10 | 66 / 12 / 1 / 14 | 79 / 6 / 1 / 6 |
| Their machines: cores busy / stolen | 38-44 / 2-43 | 18-26 / 2-60 | 32-47 / 6-60 | 48-86 / 3-50 | 19-100 / 1-49 |
| **Time of the honest depots up to the same 90%, %** |  |  |  |  |  |
| Computing / sending / on disk | 37 / 57 / 0 | 5 / 92 / 0 | 1 / 97 / 0 | 12 / 82 / 0 | 8 / 77 / 0 |
| Idle while units are at the notice / download / upload / receipt | 0 / 5 / 0 / 0 | 2 / 1 / 0 / 0 | 2 / 0 / 0 / 0 | 2 / 2 / 0 / 2 | 10 / 3 / 0 / 1 |
| Cores busy / stolen / in fsync | 49-68 / 4-38 / 6-31 | 41-52 / 1-35 / 6-26 | 44-51 / 1-23 / 6-22 | 51-70 / 1-31 / 5-31 | 45-52 / 1-26 / 7-20 |
| MB/s sent | 66-120 | 111-122 | 122-123 | 101-119 | 98-103 |
| **Why the last were last: first 90% / last 10% / last unit** |  |  |  |  |  |
| Notice, s | 0.35 / 0.59 / 0.31 | 18.6 / 25.5 / 7.7 | 8.8 / 19.8 / 21.9 | 10.0 / 19.1 / 25.0 | 12.7 / 42.8 / 24.5 |
| Download, s | 13.4 / 26.6 / 28.3 | 1.09 / 17.1 / 39.3 | 0.97 / 0.91 / 0.18 | 2.42 / 11.2 / 10.7 | 2.78 / 5.0 / 29.6 |
| Upload, s | 0.72 / 0.63 / 0.48 | 0.22 / 0.20 / 0.08 | 0.07 / 0.06 / 0.03 | 0.20 / 1.64 / 0.62 | 0.18 / 0.55 / 18.0 |
| Receipt, s | 0.84 / 0.72 / 0.68 | 0.65 / 0.68 / 0.30 | 1.30 / 0.62 / 0.80 | 2.25 / 12.2 / 234 | 1.27 / 1.67 / 66.9 |
| Traffic, MB | 5.7 / 11.3 / 15.7 | 1.86 / 3.3 / 4.7 | 0.51 / 0.51 / 0.36 | 0.50 / 0.57 / 0.40 | 0.51 / 0.53 / 0.56 |
| Failed requests | 2.3 / 7.2 / 7.0 | 0.3 / 1.9 / 0.0 | 4.1 / 5.1 / 4.0 | 3.3 / 5.5 / 27.0 | 2.5 / 4.4 / 12.0 |
| Prefer a faulty depot, % | 67 / 69 / 100 | 68 / 59 / 100 | 66 / 74 / 0 | 67 / 68 / 100 | 66 / 66 / 100 |
| On one load machine, % of the first 90% / last 10% | 26 / 31 | 10 / 12 | 10 / 12 | 11 / 42 | 12 / 72 |

The limits are from the probes alone. In National and before the storm, the stores then sustained 122 MB/s, which gives **45.2 s** and **26.7 s**. The report has since [taken the higher rate](phase-report.md).

- **Links bind.** Without the storm, depots send for 57 to 97% of the time, and the rounds are within 1.04 to 1.4 times their limit. Downloads are 69 to 80% of the required bytes, so only prefetch or smaller patches can gain much. In National and Storm, a store delays the notice until it can send the download, so the queue appears as a wait for the notice.
- **The last of Large and National had more work.** Their traffic was twice that of the others, as an old copy has a large patch, and their downloads started last. They were spread over all load machines.
- **Large also computes.** The round in which the partition began cost 1,026 core-seconds and 9.4 s of publication, and the next 673 and 4.3 s. This store peak includes building the past copies, which alone takes under 2 GB.
- **The storm collapses in its tail.** 90% of the saved units still had a receipt after 31 s, and the last after 270 s. 187,537 of 250,000 units caught up, in 25 s at the median and 175 s at p99. The next round lost 9.6% of its updates, and stores held 9,700 descriptors and their whole memory limit. The load machines contributed: some were saturated and near the end of their memory, and 42 and 72% of the last tenth ran on one of them.

## After notices, one admission scheduler and streaming

The question: do the gains that these changes show on one machine hold at full size, where links bind? In particular, does the storm still collapse, and what does a round of Large then wait for?

The build is 13510133. It also takes the validator's fsyncs out of its loop and draws the sample beside consensus, so the table does not separate the gain of any one change. Each workload ran once, on other virtual machines than its baseline. All saved every update, and passed their audits and the promise check. The final probe of Storm had no time for 2,671 replicas.

| | Default, two hostile | Large | Storm: before | During | After |
| --- | --- | --- | --- | --- | --- |
| **Round time**, s | **2.75** | **33.7** | **30.4** | **77.1** | **27.8** |
| Of which publication | 0.61 | 4.4 | 7.7 | 5.2 | 5.3 |
| All rounds of the run | 2.75, 2.42, 2.23 | 31.7, 33.7 | 30.4, 77.1, 27.8 | 30.4, 77.1, 27.8 | 30.4, 77.1, 27.8 |
| **Limit** / with prefetch | 1.57 / 1.04 | 26.3 / 13.8 | 26.7 / 9.1 | 26.7 / 9.0 | 26.8 / 9.1 |
| Downloads + replicas, MB | 446 + 241 | 10,627 + 4,706 | 12,569 + 3,524 | 12,580 + 3,517 | 12,607 + 3,530 |
| Honest links × measured MB/s | 5 × 124 | 5 × 125 | 5 × 122 | 5 × 123 | 5 × 122 |
| Saved of expected | 1,439 of 1,439 | 1,392 of 1,392 | 21,039 of 21,039 | 20,993 of 20,993 | 21,071 of 21,071 |
| Whole period: MB / depot core-seconds | 1,180 / 66 | 19,793 / 523 | 22,802 / 881 | 37,120 / 1,429 | 22,657 / 869 |
| Connections per sampled unit | 3.0 | 6.6 | 9.0 | 9.3 | 8.4 |
| Store peak, GB | 0.35 | 1.85 | 2.31 | 2.31 | 2.31 |
| **Units that have finished, s: 50% / 90% / last** |  |  |  |  |  |
| Know of the round | 0.30 / 0.61 / 0.97 | 0.40 / 1.34 / 24.5 | 9.5 / 18.0 / 22.0 | 9.9 / 22.1 / 37.7 | 9.4 / 17.6 / 21.6 |
| Hold the model | 0.65 / 1.07 / 1.54 | 13.0 / 24.4 / 28.4 | 10.6 / 19.3 / 22.4 | 13.1 / 24.7 / 60.9 | 10.5 / 19.0 / 21.9 |
| Have sent the last byte | 0.74 / 1.21 / 1.57 | 13.5 / 24.7 / 28.9 | 10.6 / 19.4 / 22.4 | 13.4 / 24.9 / 61.3 | 10.5 / 19.0 / 21.9 |
| Hold a receipt | 1.54 / 1.82 / 2.13 | 14.3 / 25.4 / 29.3 | 12.3 / 20.3 / 22.7 | 15.4 / 26.2 / 71.9 | 12.1 / 20.3 / 22.5 |
| **Single requests, s: median / p99** |  |  |  |  |  |
| Download | 0.28 / 0.92 | 11.7 / 26.7 | 0.49 / 8.2 | 0.89 / 21.3 | 0.50 / 9.4 |
| Upload to its last byte | 0.06 / 0.36 | 0.62 / 1.48 | 0.06 / 0.34 | 0.07 / 2.00 | 0.06 / 0.38 |
| Last byte to receipt | 0.71 / 1.39 | 0.77 / 1.41 | 1.20 / 4.8 | 1.21 / 10.0 | 0.80 / 6.2 |
| **Time of the units up to 90% of the receipts, %** |  |  |  |  |  |
| Computing / receiving / sending | 0 / 11 / 0 | 0 / 9 / 4 | 0 / 1 / 0 | 0 / 6 / 0 | 0 / 2 / 0 |
| Waiting for the notice / download / upload / receipt | 21 / 11 / 7 / 49 | 11 / 70 / 0 / 5 | 79 / 6 / 0 / 12 | 73 / 9 / 1 / 12 | 79 / 8 / 1 / 11 |
| Their machines: cores busy / stolen | 43-53 / 1-27 | 46-54 / 4-48 | 35-52 / 2-35 | 69-82 / 1-19 | 37-53 / 2-33 |
| **Time of the honest depots up to the same 90%, %** |  |  |  |  |  |
| Computing / sending / on disk | 22 / 54 / 0 | 6 / 91 / 0 | 1 / 98 / 0 | 1 / 97 / 0 | 1 / 97 / 0 |
| Idle while units are at the notice / download / upload / receipt | 4 / 2 / 1 / 17 | 0 / 2 / 0 / 0 | 1 / 0 / 0 / 0 | 1 / 0 / 0 / 0 | 2 / 0 / 0 / 0 |
| Cores busy / stolen / in fsync | 35-48 / 7-36 / 7-20 | 35-45 / 4-34 / 7-21 | 44-51 / 4-30 / 9-25 | 54-59 / 3-27 / 7-28 | 43-50 / 9-31 / 12-23 |
| MB/s sent | 80-89 | 115-123 | 121-124 | 120-125 | 120-123 |
| **Why the last were last: first 90% / last 10% / last unit** |  |  |  |  |  |
| Notice, s | 0.31 / 0.47 / 0.48 | 0.59 / 10.7 / 0.36 | 8.6 / 19.1 / 21.7 | 10.2 / 19.4 / 16.3 | 8.4 / 18.0 / 11.9 |
| Download, s | 0.32 / 0.45 / 0.59 | 11.2 / 15.2 / 28.1 | 0.91 / 1.40 / 0.63 | 1.84 / 8.9 / 42.6 | 1.04 / 2.11 / 9.2 |
| Upload, s | 0.10 / 0.17 / 0.19 | 0.69 / 0.64 / 0.51 | 0.06 / 0.06 / 0.02 | 0.16 / 0.60 / 1.81 | 0.07 / 0.06 / 0.02 |
| Receipt, s | 0.75 / 0.76 / 0.87 | 0.80 / 0.77 / 0.39 | 1.64 / 0.91 / 0.28 | 1.89 / 3.3 / 11.3 | 1.39 / 1.06 / 1.32 |
| Traffic, MB | 0.31 / 0.37 / 0.44 | 6.0 / 8.0 / 15.9 | 0.51 / 0.51 / 0.80 | 0.51 / 0.56 / 0.43 | 0.51 / 0.51 / 0.47 |
| Failed requests | 0.0 / 0.0 / 0.0 | 1.5 / 2.2 / 8.0 | 4.5 / 5.5 / 4.0 | 3.9 / 4.3 / 4.0 | 3.5 / 4.2 / 3.0 |
| Prefer a faulty depot, % | 65 / 78 / 100 | 69 / 32 / 100 | 65 / 75 / 0 | 66 / 64 / 100 | 65 / 83 / 100 |
| On one load machine, % of the first 90% / last 10% | 28 / 41 | 28 / 43 | 10 / 11 | 11 / 52 | 10 / 11 |

| | 0.4.0 | 13510133 | Goal |
| --- | --- | --- | --- |
| Default, two hostile: rounds, s | 2.63, 2.32, 2.25 | 2.75, 2.42, 2.23 | 2.0 |
| Default: depot core-seconds per period of 20 s | 63 to 72 | 55 to 71 | |
| Storm: the rounds before, during and after it, s | 28, 272, 147 | 30, 77, 28 | 15 |
| Storm: saved in the round after it | 90.4% | 100% | 99% |
| Storm: units that catch up | 75% | All, within 57 s | All, 99% within 60 s |
| Storm: median / p99 of a catch-up, s | 25 / 175 | 2.0 / 26 | |
| Storm: median / p99 to the notice, s | | 0.3 / 15.6 | p99 15 |
| Storm: depot core-seconds of the three rounds | 1,107, 2,367, 1,676 | 881, 1,429, 869 | |
| Large: rounds, s | 39.1, 34.9 | 31.7, 33.7 | 20 |
| Large: publication, s | 9.4, 4.3 | 4.9, 4.4 | 2.5 |
| Large: depot core-seconds | 1,026, 673 | 874, 523 | 250 |
| Large: store peak, GB; audit of a round, s | 4.3; 11 to 13 | 1.85; 7.6 to 8.2 | 1.5 GB |

- **The storm no longer collapses.** Every unit catches up, and the next round is normal.
- **Default did not change measurably.** Its units still spend 42 to 58% of their time waiting for a receipt, and none of these changes shortens a healthy block.
- **The links stand in the way of every goal for round time.** Depots send for 84 to 98% of the time in Large and Storm, and outside the storm those rounds are within 1.04 to 1.28 times the limit. That limit is above the goals: 26 s against 20, and 27 s against 15. With prefetch it is 14 s and 9 s.
- **The round in the storm has a tail of 46 s.** 90% hold a receipt after 26 s, and the last after 72 s. That unit received its download for 41 s, and preferred a hostile depot. Half of the last tenth ran on one load machine, and those were 69 to 82% busy, so the run cannot say how much of the tail is the product's. Repeating a slow transfer at another depot would help only with that part.
- **Sampled units of Storm still race.** Each has 3.5 to 4.5 failed requests and 9 connections, and one honest store admitted 51,000 openings while units abandoned 57,000 in its queue. Stores still reach 9,700 descriptors and their memory limit. Publication takes 5 to 8 s, against 1.9 to 4.7 s for 0.4.0 and 0.4 s in Default. The observer's download shares the links with the next round's, which is the likely cause.

Reference, Default at its real period of 300 s, and National after these changes were not measured.

### On one machine, against 0.4.0

Three alternating runs of 4a8cef51 and 25ad2d8f on 32 AMD EPYC cores with tmpfs: `compact/hostile.toml` with three rounds of 10 s, and `full.toml` with two rounds of 20 s. All saved every update without a violation. The two builds also differ in their harness, which runs inside the depots' processes.

| | 0.4.0 | 25ad2d8f | Goal |
| --- | --- | --- | --- |
| Default, two hostile: worst round of each run, s | 3.7, 2.8, 2.7 | 3.0, 3.0, 2.7 | |
| Depot core-seconds of its second and third rounds | 55 to 58 | 41 to 47 | 20 |
| The same for the first | 61 to 80 | 52 to 56 | |
| Last byte to receipt, all rounds: median; p99, s | 0.5 to 1.6; 1.2 to 2.7 | 0.4 to 0.8; 1.0 to 1.6 | 0.3; 0.8 |
| Traffic of a unit with a saved update, KB | 303 to 334 | 304 to 322 | |
| Reference, healthy: worst round of each run, s | 13.8, 9.4, 9.3 | 9.8, 9.5, 9.3 | |
| Its depot core-seconds per round | 272 and 276 in the first run, then 196 to 199 | 211 to 223 | 90 |

Default needs a fifth less CPU time. **Reference needs about 9% more** than in the two quiet runs of 0.4.0. The [slower `int8` sums](streaming.md) explain about 3.5 of those 18 core-seconds, and the rest has not been profiled. A period of the new build moves 1.18 GB in Default and 21.3 to 21.6 GB in Reference; the old harness does not report that.

## After prefetch, invitations and shorter receipts

The question: prefetch lowers the link limits of National, Large and Storm below their goals. Do rounds follow, and do the prefetches themselves fit into a period beside the round and its audit? Does the Tasks workload run at its full size? One machine cannot say, for the reasons above.

Each workload ran once, and Default and Tasks twice, on one set of machines. Large is from 14569a2d, National and Storm from 5f7cbb67, and the columns Default and Tasks from e5cb9fc8, with ten load machines. The builds also have the patch cache, the straggler rules and the shorter batches, so the table does not separate the gain of one change; [prefetch.md](prefetch.md) and its neighbors do. Default ran at a period of 20 s and Large at 90 s. All runs saved every update, and passed their audits and the promise check. The final probes of Storm and of Tasks had no time for 3,887 and 8,362 to 10,110 replicas.

| | Default, two hostile | Large | National | Tasks | Storm: before | During | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Round time** = transfer + publication, s | 2.51 = 2.12 + 0.38 | 14.74 = 13.84 + 0.90 | 16.51 = 15.78 + 0.73 | 22.96 = 19.13 + 3.83 | 14.30 = 12.98 + 1.32 | 40.06 = 39.05 + 1.01 | 12.29 = 11.01 + 1.27 |
| **Limit** / without prefetch | 1.07 / 1.64 | 14.02 / 27.44 | 13.92 / 44.00 | 18.65 / 37.12 | 8.84 / 26.21 | 8.81 / 26.07 | 8.82 / 26.10 |
| Downloads + replicas, MB | 116 + 242 | 2756 + 4659 | 3001 + 5269 | 4001 + 7147 | 1737 + 3529 | 1737 + 3511 | 1737 + 3516 |
| Honest links × measured MB/s | 5 × 118.6 | 5 × 122.3 | 5 × 124.8 | 5 × 124.0 | 5 × 125.8 | 5 × 125.8 | 5 × 125.8 |
| Whole period: MB / depot core-seconds | 1198 / 62.1 | 21203 / 322.8 | 34819 / 455.6 | 33102 / 943.4 | 25409 / 814.1 | 37832 / 1175.3 | 24234 / 853.5 |
| Units with a prefetched / recent / old copy | 658 / 1342 / 0 | 2000 / 0 / 0 | 12000 / 0 / 0 | 13263 / 2737 / 0 | 30000 / 0 / 0 | 30000 / 0 / 0 | 30000 / 0 / 0 |
| Prefetch finished, s: 50% / 90% / last | -13.19 / -8.89 / -7.81 | -30.29 / -19.32 / -8.71 | -60.69 / -44.31 / -25.38 | -72.35 / -50.70 / -12.58 | -73.37 / -53.46 / -48.33 | -41.18 / -27.09 / -17.95 | -70.21 / -51.54 / -19.05 |
| **Units that have finished, s: 50% / 90% / last** |  |  |  |  |  |  |  |
| Know of the round | 0.21 / 0.43 / 0.91 | 0.20 / 0.31 / 0.44 | 6.41 / 11.74 / 14.22 | 4.94 / 12.14 / 18.05 | 2.60 / 6.72 / 11.42 | 3.15 / 6.77 / 17.01 | 3.13 / 6.32 / 9.62 |
| Hold the model | 0.48 / 0.95 / 1.65 | 6.76 / 11.72 / 13.12 | 7.53 / 13.68 / 15.41 | 8.38 / 16.46 / 18.79 | 3.98 / 10.19 / 12.32 | 4.81 / 10.92 / 33.02 | 4.14 / 8.58 / 10.27 |
| Have sent the last byte | 0.53 / 0.99 / 1.61 | 7.46 / 12.52 / 13.55 | 7.86 / 13.91 / 15.52 | 9.61 / 16.78 / 19.00 | 4.23 / 10.28 / 12.35 | 4.95 / 11.32 / 36.62 | 4.21 / 8.63 / 10.29 |
| Hold a receipt | 1.82 / 1.93 / 2.12 | 8.12 / 13.07 / 13.84 | 9.19 / 14.64 / 15.78 | 10.39 / 17.35 / 19.13 | 8.49 / 10.98 / 12.98 | 8.87 / 12.90 / 39.05 | 6.07 / 9.54 / 11.01 |
| **Single requests, s: median / p99** |  |  |  |  |  |  |  |
| Download | 0.22 / 0.82 | 6.55 / 12.60 | 0.80 / 7.92 | 0.85 / 16.38 | 0.15 / 10.51 | 0.32 / 11.65 | 0.14 / 8.06 |
| Upload to its last byte | 0.04 / 0.14 | 0.67 / 1.61 | 0.23 / 2.63 | 0.39 / 2.85 | 0.07 / 0.74 | 0.08 / 1.63 | 0.05 / 0.28 |
| Last byte to receipt | 1.08 / 1.68 | 0.64 / 1.12 | 0.87 / 2.43 | 0.67 / 1.22 | 2.90 / 6.02 | 3.02 / 9.41 | 1.01 / 3.41 |
| **Time of the units up to 90% of the receipts, %** |  |  |  |  |  |  |  |
| Computing / receiving / sending | 0 / 5 / 0 | 0 / 6 / 8 | 0 / 2 / 2 | 0 / 10 / 7 | 0 / 0 / 0 | 0 / 2 / 0 | 0 / 0 / 0 |
| Waiting for the notice / download / upload / receipt | 16 / 12 / 3 / 64 | 2 / 75 / 1 / 8 | 73 / 11 / 2 / 10 | 56 / 17 / 1 / 6 | 41 / 20 / 2 / 37 | 41 / 20 / 2 / 35 | 57 / 20 / 1 / 22 |
| Their machines: cores busy / stolen | 17-26 / 2-60 | 37-44 / 1-32 | 20-27 / 1-14 | 31-43 / 5-38 | 43-55 / 2-37 | 74-90 / 2-15 | 42-55 / 1-37 |
| **Time of the honest depots up to the same 90%, %** |  |  |  |  |  |  |  |
| Computing / sending / on disk | 31 / 40 / 0 | 1 / 97 / 0 | 12 / 82 / 0 | 6 / 91 / 0 | 31 / 61 / 0 | 19 / 75 / 0 | 13 / 81 / 0 |
| Cores busy / stolen | 35-47 / 10-30 | 30-35 / 3-33 | 34-45 / 1-50 | 48-58 / 3-23 | 68-76 / 1-13 | 66-74 / 2-20 | 67-72 / 1-14 |
| MB/s sent | 51-72 | 118-122 | 103-122 | 112-123 | 85-119 | 99-124 | 108-124 |
| **Why the last were last: first 90% / last 10% / last unit** |  |  |  |  |  |  |  |
| Waiting for the notice, s | 0.22 / 0.60 / 0.61 | 0.20 / 0.24 / 0.31 | 5.73 / 12.61 / 13.81 | 5.92 / 4.86 / 0.48 | 3.20 / 3.31 / 0.60 | 3.34 / 5.41 / 12.68 | 3.18 / 4.69 / 6.62 |
| Waiting for the download, s | 0.18 / 0.27 / 0.20 | 5.47 / 11.53 / 11.88 | 0.92 / 1.65 / 1.33 | 1.33 / 5.98 / 6.87 | 0.87 / 7.50 / 11.10 | 1.41 / 5.13 / 3.07 | 0.81 / 4.35 / 3.09 |
| Receiving, s | 0.08 / 0.13 / 0.05 | 0.48 / 0.53 / 0.45 | 0.19 / 0.19 / 0.19 | 0.47 / 6.39 / 9.97 | 0.02 / 0.05 / 0.02 | 0.10 / 1.39 / 10.59 | 0.02 / 0.05 / 0.03 |
| Waiting for the receipt, s | 1.06 / 0.91 / 1.21 | 0.68 / 0.45 / 0.48 | 1.00 / 0.64 / 0.30 | 0.71 / 0.52 / 0.13 | 3.15 / 0.45 / 1.24 | 3.13 / 3.50 / 5.88 | 1.36 / 0.83 / 1.25 |
| Connections | 3.6 / 3.2 / 5.0 | 4.3 / 5.5 / 5.0 | 5.6 / 6.6 / 5.0 | 3.1 / 4.5 / 6.0 | 6.8 / 5.8 / 8.0 | 4.5 / 6.0 / 8.0 | 3.1 / 4.2 / 7.0 |
| Prefer a faulty depot, % | 66 / 71 / 100 | 63 / 100 / 100 | 62 / 100 / 100 | 63 / 95 / 100 | 66 / 71 / 0 | 63 / 96 / 100 | 63 / 99 / 100 |
| On one load machine, % | 12 / 86 / 100 | 28 / 47 / 100 | 10 / 12 / 100 | 10 / 12 / 100 | 10 / 11 / 100 | 11 / 50 / 100 | 10 / 12 / 100 |

| | 13510133, or 0.4.0 † | Now | Goal |
| --- | --- | --- | --- |
| Default, two hostile: rounds, s | 2.75, 2.42, 2.23 | 2.17, 2.16, 2.70 at 14569a2d; 2.51, 2.18, 2.36 | 2.0 |
| Default: depot core-seconds per period | 55 to 71 | 50 to 62 | |
| Large: rounds; publication, s | 31.7, 33.7; 4.9 | 14.3, 14.7; 0.9 | 20; 2.5 |
| Large: depot core-seconds; store peak, GB | 874, 523; 1.85 | 325, 323; 0.97 | 250; 1.5 |
| National: rounds, s | 49.1, 49.0 † | 16.5, 16.5 | 20 |
| National: GB and depot core-seconds per period | 32.2 and 1,004 † | 34.8 and 456 | |
| Storm: the rounds before, during and after it, s | 30, 77, 28 | 14.3, 40.1, 12.3 | 15 |
| Storm: publication, s | 5.2 to 7.7 | 1.0 to 1.3 | |
| Storm: p99 to the notice; p99 of a catch-up, s | 15.6; 26 | 6.3; 19.6 | 15; 60 |
| Tasks: rounds, s | Impossible | 28.2, 55.4 at 14569a2d; 22.2, 23.0 | 30 |
| Warm-up round, in which no unit has prefetched: Large, National, Storm, Tasks, s | | 29, 46, 24, 43 | |

- **Prefetch moves the bytes out of the round, and a period moves 7 to 11% more than in the earlier runs.** Large, National and Tasks are within 1.05 to 1.25 times their new limit, and depots send for 82 to 97% of the time. Every prefetch ended at least 8 s before the opening. The warm-up rounds show what a round costs after a restart of the fleet or a replacement of the model. Large is at its limit partly because the observer takes the model from five links, while the limit counts one.
- **Replicas are now 63 to 68% of the bytes in a round.** More gain needs more links per depot, or smaller updates.
- **Default did not change measurably.** Its units wait for a receipt during 46 to 64% of their time. The second run had up to 60% steal on load machines and 30% on depots, which had been nearly free of it an hour earlier.
- **The round in the storm still has a tail of 26 s.** 90% hold a receipt after 12.9 s. The last unit lost time in every stage and preferred a hostile depot. Half of the last tenth ran on one load machine, and those were 74 to 90% busy, so the setup still hides how much of the tail is the product's. Stores are at their limits of descriptors and memory in all three rounds, and their cores are 66 to 76% busy, so a receipt takes 3 s.
- **One stranded unit cost the first Tasks run 32 s.** All others had a receipt after 21 s. It received a patch of 250 KB for 43 s, and preferred a hostile depot. Units [now probe](one-connection.md) a source below 10 KB/s, and the second run had no such unit. That run also had ten load machines instead of four, so it does not prove the fix.

### Default without faults, and Reference

One run each of e5cb9fc8 on the same machines, at periods of 20 and 90 s. Reference keeps no copies, so it has no prefetch. Both saved every update, and passed their audits and the promise check.

| | Default, healthy | Reference, two hostile |
| --- | --- | --- |
| **Round time** = transfer + publication, s | 1.90 = 1.34 + 0.55 | 31.19 = 30.04 + 1.15 |
| **Limit** / without prefetch | 0.91 / 1.33 | 25.88 / 25.88 |
| Downloads + replicas, MB | 116 + 237 | 4063 + 11530 |
| Honest links × measured MB/s | 7 × 112.7 | 5 × 122.7 |
| Whole period: MB / depot core-seconds | 1182 / 51.7 | 22308 / 336.2 |
| Units with a prefetched / recent / old copy | 618 / 1382 / 0 | 0 / 0 / 2000 |
| **Units that have finished, s: 50% / 90% / last** |  |  |
| Know of the round | 0.19 / 0.40 / 0.69 | 3.28 / 12.25 / 16.12 |
| Hold the model | 0.39 / 0.71 / 0.98 | 9.45 / 17.61 / 20.41 |
| Have sent the last byte | 0.48 / 0.76 / 1.01 | 14.76 / 26.86 / 29.61 |
| Hold a receipt | 1.15 / 1.24 / 1.34 | 16.14 / 27.97 / 30.04 |
| **Single requests, s: median / p99** |  |  |
| Download | 0.20 / 0.50 | 3.83 / 15.23 |
| Upload to its last byte | 0.05 / 0.23 | 5.76 / 10.58 |
| Last byte to receipt | 0.66 / 0.99 | 1.15 / 3.39 |
| **Time of the units up to 90% of the receipts, %** |  |  |
| Computing / receiving / sending | 0 / 8 / 0 | 0 / 9 / 25 |
| Waiting for the notice / download / upload / receipt | 19 / 9 / 6 / 58 | 31 / 17 / 11 / 7 |
| Their machines: cores busy / stolen | 20-35 / 0-46 | 7-12 / 2-45 |
| **Time of the honest depots up to the same 90%, %** |  |  |
| Computing / sending / on disk | 25 / 49 / 0 | 10 / 73 / 0 |
| Cores busy / stolen | 30-44 / 2-52 | 25-35 / 11-50 |
| MB/s sent | 69-83 | 96-104 |
| **Why the last were last: first 90% / last 10% / last unit** |  |  |
| Waiting for the notice, s | 0.20 / 0.34 / 0.20 | 4.29 / 13.16 / 14.44 |
| Waiting for the download, s | 0.10 / 0.15 / 0.11 | 2.71 / 4.24 / 3.84 |
| Receiving, s | 0.09 / 0.15 / 0.15 | 1.46 / 1.10 / 1.38 |
| Waiting for the receipt, s | 0.67 / 0.52 / 0.69 | 1.28 / 1.07 / 0.47 |
| Connections | 2.1 / 1.7 / 2.0 | 5.2 / 9.1 / 9.0 |
| Prefer a faulty depot, % | 0 / 0 / 0 | 61 / 99 / 100 |
| On one load machine, % | 12 / 29 / 100 | 11 / 16 / 100 |

- **Default without faults takes 1.90, 1.80 and 1.85 s**, against 2.05 to 2.32 s for 0.4.0 on other machines, and a goal of 1.3 s. A receipt still takes 0.5 to 0.7 s at the median, and publication 0.3 to 0.55 s. Depots lost up to 55% of their CPU time to steal.
- **Reference takes 28.1, 26.1 and 31.2 s**, which is 1.10, 1.05 and 1.21 times the limit, against a goal of 1.1. It has no stranded unit: the last receipt follows 90% of them by 1.1 to 2.1 s. In the worst round, the depots sent only 96 to 104 MB/s, and had 11 to 50% steal.

## Store counts, depot counts and large models

The questions, for none of which one machine has the cores or the links:

1. Where do the stores of Storm and the validators of Default spend their time on machines of their own? Their profiles on a shared machine show a different bottleneck.
2. Does National on 28 stores approach its link limit, and if not, what does each store repeat?
3. Do 4, 10 and 16 depots keep the ratio to the limit that seven have?
4. What breaks first at 205 million parameters with a full sample?

Each needs one machine with 8 cores per store, and four to ten load machines.

### Steal decides Default

These are single runs at a period of 20 s. 9d4e64b9 has the code that the previous section measured. Its healthy rounds took 1.8 to 1.9 s there, and 1.4 to 1.6 s here.

| Workload and build | Rounds, s | Median receipt, s | Highest steal of an honest depot, % |
| --- | --- | --- | --- |
| Healthy, 9d4e64b9 | 1.53, 1.39, 1.36 | 0.40 to 0.51 | 31 |
| The same with trace points | 1.61, 1.50 | 0.45 to 0.54 | 40 |
| Healthy, with the changes of 862ea592 and trace points | 1.47, 1.47 | 0.42 to 0.45 | 55 |
| Two hostile, 9d4e64b9 | 2.80, 2.67, 2.33 | 0.44 to 0.84 | 64 |
| The same with trace points | 2.82, 2.68 | 0.91 to 1.12 | 59 |
| Two hostile, with the changes of 862ea592 and trace points | 1.84, 1.87 | 0.46 to 0.56 | 19 |
| Two hostile, 31c2f241, which has those changes | 2.63, 2.96, 2.83 | 0.45 to 0.81 | 64 |
| `default-barely.toml`, 9d4e64b9 | 2.41, 2.32, 2.05 | 0.31 to 0.55 | 30 |

With two hostile depots, every quorum needs all five honest ones, so the machine with the most steal sets the pace. These runs therefore cannot separate a change from its machines.

A first series of alternating runs is void. Each machine started the next run by the clock, and the observer's machine fell behind while it wrote its report. It then probed stores that had been stopped, or restarted empty from the same keys, and reported lost content and two chains. A run must start only after every machine has ended the previous one.

### Depot counts

Default with f hostile depots, which two thirds of the units prefer, at 31c2f241. Each count ran once, on different machines. All saved every update, and passed their audits and the promise check.

| Depots / hostile | 4 / 1 | 7 / 2 | 10 / 3 | 16 / 5 |
| --- | --- | --- | --- | --- |
| Rounds, s | 2.51, 3.03, 2.99 | 2.63, 2.96, 2.83 | 3.91, 2.57, 2.37 | 3.85, 2.48, 2.43 |
| Limit, s | 1.21 | 1.03 | 1.14 | 1.04 |
| Worst round / limit | 2.5 | 2.9 | 3.4 | 3.7 |
| The same without the first hostile round | 2.5 | 2.9 | 2.3 | 2.4 |
| Core-seconds per depot and period | 8.4 to 9.5 | 8.1 to 9.3 | 8.5 to 12.5 | 8.1 to 11.8 |
| Disk of an honest depot after the run, with the harness's past copies, MB | 388 | 394 | 395 | 397 |
| MB per period | 939 to 957 | 1,106 to 1,185 | 1,308 to 1,578 | 1,672 to 2,089 |
| Highest steal of an honest depot, % | 34 | 64 | 63 | 62 |

A depot's CPU time and disk hardly depend on the count, because each honest depot holds every update when f are hostile. Ten and sixteen depots miss the ratio of seven in the round in which the depots turn hostile: the median receipt then takes 2.6 and 1.8 s. The hostile depots have consecutive slots, so the likely cause is one timeout for each until they count as late.

### 205 million parameters

One measured round of c0b9cd77, with 2,000 sampled and the fault of Large, at a period of 240 s. The disks of 32 GB could not hold the harness's 60 past copies, so this build kept 18, for a fleet of 6,000. That shrinks the prefetch, but not the round.

| | |
| --- | --- |
| **Round time** = transfer + publication, s | 64.2 = 59.3 + 4.8 |
| **Limit**, s; downloads + replicas, GB | 59.4; 11.8 + 20.2 |
| Saved; audit of the round, s | 1,401 of 1,401; 41 |
| Hold the model: 50% / 90% / last, s | 24.7 / 37.2 / 41.3 |
| Hold a receipt | 35.5 / 54.8 / 59.3 |
| Honest depots: computing / sending / idle, % | 5 / 86 / 9 |
| Whole period: GB / depot core-seconds | 70.9 / 1,244 |
| Warm-up round without prefetch, s | 100 |
| Peak memory of a store, GB | 3.6 to 4.4, and 4.7 to 5.0 if partitioned |
| Disk of an honest depot after two rounds, GB | 8.6 of updates, and 5.9 of model files |

Nothing failed, and the links bind. The last units had waited 22 s for an upload, against 6 s for the others, and three quarters of them preferred a partitioned depot. Memory misses its goal of 3 GB. The disk would break first: every retained round adds 5 GB of updates to each honest depot.

### National on 28 stores, and Storm

One run per column, each on other machines. National's first build divides the stores' work, and its second adds the changes of [burst-consensus.md](burst-consensus.md). Storm's second build adds those and [room-for-work.md](room-for-work.md), without the later fixes for uploads near the deadline. All saved every update, and passed their audits and the promise check. Storm's final probes had no time for 657 and 1,209 replicas.

| Worst round | 28 stores, f1c457dc | 28 stores, b9db9baa | Storm, 9d4e64b9 | Storm, e86a5d6a |
| --- | --- | --- | --- | --- |
| **Round time** = transfer + publication, s | 14.08 = 9.53 + 4.55 | 7.44 = 6.71 + 0.72 | 16.70 = 15.66 + 1.03 | 34.14 = 33.31 + 0.83 |
| All rounds of the run | 14.1, 11.0 | 7.4, 6.8 | 14.5, 16.7, 11.6 | 15.5, 34.1, 13.1 |
| **Limit**, s; honest links × MB/s | 4.54; 20 × 107 | 4.09; 20 × 121 | 8.91; 5 × 124 | 9.36; 5 × 118 |
| Whole period: GB / depot core-seconds | 37.3 / 939 | 36.8 / 915 | 37.6 / 1,229 | 37.5 / 1,278 |
| **Units that have finished, s: 50% / 90% / last** | | | | |
| Know of the round | 0.63 / 1.27 / 8.25 | 0.60 / 1.17 / 2.88 | 3.04 / 7.04 / 13.8 | 2.43 / 6.02 / 13.6 |
| Hold the model | 2.72 / 3.78 / 8.52 | 3.01 / 3.78 / 4.88 | 4.33 / 11.9 / 15.3 | 4.33 / 10.4 / 23.0 |
| Have sent the last byte | 3.39 / 4.84 / 8.76 | 3.50 / 4.50 / 5.42 | 4.51 / 12.0 / 14.7 | 4.44 / 10.6 / 26.4 |
| Hold a receipt | 7.15 / 9.04 / 9.53 | 5.93 / 6.62 / 6.71 | 8.97 / 13.1 / 15.7 | 7.19 / 13.1 / 33.3 |
| Last byte to receipt: median / p99, s | 3.84 / 5.65 | 2.21 / 3.20 | 3.73 / 7.16 | 0.91 / 12.2 |
| Units wait for the notice / download / receipt, % | 9 / 6 / 52 | 11 / 8 / 39 | 38 / 22 / 38 | 42 / 25 / 29 |
| Honest depots: computing / sending / idle, % | 29 / 39 / 32 | 18 / 55 / 27 | 24 / 71 / 5 | 21 / 71 / 8 |
| Their cores: busy / stolen, % | 24-41 / 1-64 | 34-52 / 0-40 | 70-77 / 2-17 | 70-77 / 0-5 |
| Cores of the load machines: busy / stolen, % | 38-53 / 10-53 | 51-81 / 3-8 | 69-90 / 1-12 | 74-87 / 1-12 |
| Last tenth: prefer a faulty depot / on one load machine, % | 71 / 75 | 73 / 37 | 100 / 13 | 97 / 43 |
| Catch-up: p99 to the notice / last unit, s | | | 2.0 / 27 | 5.6 / 41 |

- **Four stores per depot are 2.2 times as fast as one**, at 1.8 times the limit, and miss the goal of 7 s by 0.4 s. Units still wait 2 s for a receipt, and the last receipt follows the last byte by 1.3 s. The second run also had less steal, so the difference between the two is not the code's alone. A period costs twice the CPU time of seven stores.
- **The round in the storm has taken 40, 17 and 34 s in three runs**, the first two with the same design. 90% of the units had a receipt after 13 s in each, so only the tail differs. In both slow runs, 43 to 50% of the last tenth ran on one of ten load machines, which were 74 to 90% busy. A run with more load machines must show how much of the tail is the product's.
- **Storm's slowest receipts got worse.** The median fell from 0.9-3.7 s to 0.7-1.2 s, but the p99 rose from 3.2-7.3 s to 8.8-12.7 s, in all three rounds, and the rounds outside the storm take 1.0 and 1.5 s longer on links that were 5% slower. The suspect is that a unit which repeats its upload after a throttling depot now waits for an invitation. That was not traced.

### Default, alternating on the same machines

Three runs of each build with two hostile depots, in the order of the rows. The void series came between the first two rows, and only its first run, which is the first row, ended before the next began. All six saved every update, and passed their audits and the promise check. The limit is 1.02 to 1.06 s.

| Build | Rounds, s | Last byte to receipt: medians; p99, s | Depot core-seconds | Highest steal of an honest depot, % |
| --- | --- | --- | --- | --- |
| ad84028d | 1.71, 1.84, **1.87** | 0.37 to 0.59; 0.88 to 0.98 | 52 to 57 | 24 |
| 9d4e64b9 | 2.52, **2.73**, 2.39 | 0.39 to 0.61; 0.83 to 1.34 | 53 to 55 | 5 |
| ad84028d | 1.79, 2.08, **2.17** | 0.44 to 0.73; 0.89 to 1.11 | 55 to 63 | 39 |
| 9d4e64b9 | **2.28**, 1.87, 2.19 | 0.40 to 0.53; 0.81 to 1.03 | 53 to 56 | 17 |
| ad84028d | 1.92, **2.07**, 1.97 | 0.36 to 0.62; 0.81 to 1.01 | 55 to 60 | 17 |
| 9d4e64b9 | **2.21**, 1.99, 2.18 | 0.42 to 1.20; 0.83 to 1.60 | 51 to 67 | 28 |

The median round fell from 2.21 to 1.92 s. The goal of 2.0 s concerns the worst round, and only one run of three meets it. Receipts and CPU time did not change measurably.

## Release 0.5

The questions, which need the cores and links of separate machines:

1. How much of the tail of Storm is the product's? Ten load machines were 74 to 90% busy, so this run has sixteen, and traces each request of the slowest units.
2. What does each workload take on the released code?
3. Do the promises hold at National's size under real power loss and partitions?

### The tail of Storm belongs to the load machines

One run of 6f156362 with trace points and sixteen load machines, stopped after the round of the storm. It saved every update, and passed both audits and the promise check, without the final probe.

| Round of the storm | Ten load machines, three runs | Sixteen |
| --- | --- | --- |
| Their cores: busy, % | 69 to 90 | 42 to 63 |
| Round time, s; limit | 40.1, 16.7, 34.1; 8.8 to 9.4 | 14.3; 9.2 |
| 90% of the receipts, s | 12.9 to 13.1 | 11.5 |
| Last tenth on one load machine, % | 50, 13, 43 | 7, its share |

The round before it took 12.2 s. The traces of 626 units also explain the p99 of 9 to 10 s from last byte to receipt. Hostile depots have no queue, so they invite their units within the first seconds, serve the patch and then stall the upload. Such a unit has sent its last byte early, and waits in the honest depots' queues like one that has not started. It is served at about the same time, so the figure moved from the wait for the notice to the wait for the receipt. My guess that this wait caused the long rounds was wrong.

The honest queues are empty after 10 to 11.3 s. The remaining 1 to 2 s belong to units that repeat an upload: the second hostile depot invites them first, and keeps the upload for about 0.6 s. Serving repeated uploads first would shorten that, but would also let an overload displace new units with repeated work.

### Each workload

One run each of b7c40703, at the periods of the scenario files. Later commits fix bugs in delayed models, handovers, archives and the client's wait for a config. Default, Reference and Large had four load machines, National and Tasks ten, and Storm fifteen. Four groups of machines ran at the same time. All runs saved every update, passed their audits and the promise check, and finished the final probe. [performance.md](../docs/performance.md#separate-machines) has every round.

| Worst round | Default, two hostile | Default, healthy | Reference | Large | National | National, 28 stores | Storm, during | Tasks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Round time = transfer + publication, s** | 2.34 = 1.88 + 0.46 | 1.62 = 1.09 + 0.53 | 26.00 = 25.48 + 0.51 | 15.35 = 13.75 + 1.60 | 15.95 = 14.76 + 1.18 | 6.42 = 5.78 + 0.64 | 11.71 = 11.04 + 0.68 | 22.76 = 19.33 + 3.43 |
| **Limit of the links / without prefetch, s** | 1.04 / 1.57 | 0.86 / 1.24 | 26.49 / 26.49 | 13.82 / 26.18 | 13.92 / 44.16 | 4.08 / 11.78 | 9.13 / 27.02 | 18.45 / 36.61 |
| Downloads + replicas, MB | 116 + 238 | 116 + 238 | 4063 + 11248 | 2756 + 4770 | 3001 + 5278 | 3001 + 5335 | 1737 + 3508 | 4001 + 7138 |
| Honest links × measured MB/s | 5 × 121.5 | 7 × 126.5 | 5 × 117.7 | 5 × 125.2 | 5 × 124.9 | 20 × 122.1 | 5 × 121.0 | 5 × 125.2 |
| **Whole period: MB / depot CPU s** | 1165 / 46.0 | 1174 / 43.3 | 21810 / 282.7 | 22403 / 300.0 | 34369 / 373.2 | 36483 / 644.4 | 37353 / 897.3 | 33445 / 785.5 |
| **Units with a prefetched / recent / old copy** | 605 / 1395 / 0 | 672 / 1328 / 0 | 0 / 0 / 2000 | 2000 / 0 / 0 | 12000 / 0 / 0 | 12000 / 0 / 0 | 30000 / 0 / 0 | 13251 / 2749 / 0 |
| Prefetch finished, s: 50% / 90% / last | -13.80 / -9.22 / -7.87 | -13.22 / -8.67 / -7.84 | 0.00 / 0.00 / 0.00 | -54.62 / -39.42 / -35.52 | -39.83 / -24.19 / -12.80 | -72.76 / -52.63 / -47.78 | -41.65 / -26.83 / -17.39 | -73.60 / -52.59 / -22.83 |
| MB / connections / failed requests | 240 / 768 / 0 | 283 / 917 / 0 | 0 / 0 / 0 | 14512 / 3846 / 0 | 21416 / 15085 / 84 | 30281 / 23096 / 0 | 12576 / 33495 / 0 | 13117 / 12064 / 0 |
| **Units that have finished, s: 50% / 90% / last** |  |  |  |  |  |  |  |  |
| Know of the round | 0.20 / 0.33 / 0.54 | 0.20 / 0.30 / 0.54 | 2.28 / 4.37 / 13.77 | 0.16 / 0.23 / 0.32 | 2.74 / 9.78 / 14.43 | 0.63 / 1.13 / 3.12 | 2.02 / 5.66 / 9.78 | 3.21 / 8.29 / 17.08 |
| Hold the model | 0.45 / 0.80 / 1.19 | 0.42 / 0.70 / 0.90 | 9.44 / 17.80 / 20.23 | 5.82 / 10.46 / 11.93 | 7.27 / 12.87 / 14.59 | 2.73 / 3.68 / 4.66 | 3.90 / 8.15 / 10.21 | 6.25 / 13.58 / 18.37 |
| Have sent the last byte | 0.50 / 0.87 / 1.15 | 0.52 / 0.76 / 0.93 | 13.97 / 23.10 / 24.42 | 7.62 / 12.58 / 13.19 | 7.54 / 13.05 / 14.61 | 3.24 / 4.25 / 5.10 | 3.92 / 8.21 / 10.30 | 9.46 / 14.88 / 18.77 |
| Hold a receipt | 1.14 / 1.22 / 1.88 | 0.92 / 1.02 / 1.09 | 14.92 / 24.14 / 25.48 | 8.37 / 13.68 / 13.75 | 8.00 / 13.60 / 14.76 | 5.17 / 5.45 / 5.78 | 5.91 / 10.09 / 11.04 | 11.22 / 17.85 / 19.33 |
| **Single requests, s: median / p99** |  |  |  |  |  |  |  |  |
| Download | 0.21 / 0.79 | 0.21 / 0.54 | 6.49 / 15.31 | 5.68 / 11.38 | 2.36 / 7.49 | 2.02 / 3.69 | 0.49 / 8.03 | 1.63 / 15.40 |
| Upload to its last byte | 0.06 / 0.20 | 0.07 / 0.29 | 3.18 / 14.94 | 0.70 / 11.76 | 0.21 / 0.38 | 0.46 / 1.36 | 0.05 / 0.13 | 0.30 / 10.40 |
| Last byte to receipt | 0.54 / 1.04 | 0.35 / 0.64 | 1.01 / 2.26 | 0.68 / 1.58 | 0.53 / 1.18 | 1.68 / 2.75 | 0.65 / 8.60 | 0.64 / 10.20 |
| **Time of the units up to 90% of the receipts, %** |  |  |  |  |  |  |  |  |
| Waiting for notice | 18 | 23 | 19 | 2 | 57 | 13 | 48 | 35 |
| In arrival delay | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 3 |
| Waiting for download | 16 | 9 | 39 | 60 | 32 | 9 | 23 | 20 |
| Receiving | 8 | 15 | 7 | 6 | 2 | 33 | 1 | 7 |
| Waiting for upload | 6 | 10 | 5 | 7 | 1 | 5 | 1 | 1 |
| Sending | 0 | 0 | 23 | 16 | 2 | 5 | 0 | 18 |
| Waiting for receipt | 52 | 42 | 7 | 9 | 7 | 35 | 28 | 16 |
| Their machines: cores busy / stolen | 40-59 / 0-12 | 36-60 / 0-21 | 12-21 / 0-38 | 33-48 / 0-13 | 19-36 / 0-20 | 58-82 / 3-9 | 52-77 / 1-14 | 24-44 / 0-22 |
| **Time of the honest depots up to the same 90%, %** |  |  |  |  |  |  |  |  |
| Computing | 11 | 12 | 0 | 1 | 0 | 10 | 5 | 3 |
| Sending | 68 | 55 | 97 | 89 | 97 | 68 | 91 | 91 |
| On disk | 0 | 0 | 0 | 1 | 0 | 0 | 0 | 0 |
| Idle while units are waiting for notice | 4 | 6 | 0 | 1 | 2 | 5 | 2 | 1 |
| Idle while units are waiting for download | 1 | 1 | 0 | 2 | 1 | 2 | 1 | 1 |
| Idle while units are receiving | 1 | 2 | 0 | 0 | 0 | 3 | 0 | 0 |
| Idle while units are waiting for upload | 1 | 2 | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle while units are sending | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 1 |
| Idle while units are waiting for receipt | 14 | 21 | 1 | 4 | 0 | 12 | 2 | 2 |
| Their machines: cores busy / stolen | 40-48 / 1-15 | 32-44 / 0-12 | 29-38 / 0-21 | 27-35 / 1-7 | 38-44 / 1-11 | 32-49 / 0-28 | 61-71 / 0-13 | 49-55 / 1-5 |
| In fsync | 6-17 | 5-12 | 7-15 | 7-20 | 7-12 | 5-20 | 8-21 | 8-12 |
| MB/s sent | 93-101 | 81-89 | 117-119 | 113-116 | 123-123 | 82-98 | 110-124 | 119-121 |
| **Why the last were last: first 90% / last 10% / last unit** |  |  |  |  |  |  |  |  |
| Waiting for notice, s | 0.19 / 0.26 / 0.52 | 0.19 / 0.36 / 0.52 | 2.30 / 6.73 / 12.73 | 0.16 / 0.15 / 0.23 | 3.88 / 10.64 / 14.38 | 0.60 / 0.79 / 1.08 | 2.66 / 4.20 / 5.96 | 3.90 / 3.20 / 6.88 |
| In arrival delay, s | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.29 / 0.29 / 0.46 |
| Waiting for download, s | 0.16 / 0.28 / 0.28 | 0.08 / 0.13 / 0.28 | 5.17 / 10.09 / 6.50 | 5.06 / 4.61 / 10.89 | 2.53 / 2.81 / 0.07 | 0.41 / 0.53 / 0.25 | 1.21 / 2.51 / 3.12 | 2.14 / 2.86 / 3.16 |
| Receiving, s | 0.09 / 0.11 / 0.02 | 0.13 / 0.20 / 0.10 | 1.13 / 0.64 / 0.34 | 0.53 / 0.51 / 0.19 | 0.16 / 0.14 / 0.09 | 1.51 / 2.28 / 2.53 | 0.04 / 0.05 / 0.03 | 0.63 / 1.72 / 0.14 |
| Computing, s | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.01 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 |
| Waiting for upload, s | 0.07 / 0.05 / 0.08 | 0.09 / 0.09 / 0.03 | 0.79 / 0.55 / 0.04 | 0.38 / 2.64 / 0.79 | 0.06 / 0.05 / 0.02 | 0.23 / 0.33 / 0.40 | 0.05 / 0.05 / 0.04 | 0.10 / 0.13 / 0.02 |
| Sending, s | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 3.07 / 5.84 / 4.70 | 0.98 / 4.85 / 0.97 | 0.17 / 0.12 / 0.05 | 0.25 / 0.29 / 0.14 | 0.00 / 0.00 / 0.00 | 1.57 / 5.34 / 5.40 |
| Waiting for receipt, s | 0.57 / 0.69 / 0.98 | 0.39 / 0.26 / 0.16 | 1.10 / 0.61 / 1.16 | 0.74 / 0.93 / 0.68 | 0.58 / 0.39 / 0.15 | 1.73 / 1.27 / 1.38 | 1.45 / 3.70 / 1.90 | 1.42 / 4.88 / 3.26 |
| Traffic, MB | 0.34 / 0.39 / 0.76 | 0.36 / 0.33 / 0.33 | 4.14 / 4.38 / 4.63 | 9.63 / 7.84 / 8.49 | 2.22 / 2.33 / 2.18 | 2.98 / 3.03 / 1.71 | 0.56 / 0.59 / 0.52 | 1.34 / 1.46 / 0.85 |
| Connections | 2.4 / 3.7 / 7.0 | 1.5 / 1.4 / 1.0 | 2.7 / 6.9 / 9.0 | 4.9 / 8.6 / 6.0 | 2.8 / 3.1 / 2.0 | 5.4 / 5.6 / 6.0 | 3.1 / 6.2 / 7.0 | 2.8 / 6.8 / 7.0 |
| Failed requests | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.1 / 1.4 / 0.0 | 0.0 / 0.1 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 |
| Prefer a faulty depot, % | 61 / 96 / 100 | 0 / 0 / 0 | 63 / 99 / 100 | 63 / 98 / 100 | 65 / 74 / 100 | 66 / 74 / 100 | 62 / 100 / 100 | 64 / 85 / 100 |
| Receipt from a faulty depot, % | 2 / 6 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 1 / 7 / 0 | 0 / 0 / 0 |
| Receipt from the most frequent depot, % | 21 / 30 / 100 | 16 / 27 / 100 | 20 / 23 / 100 | 22 / 32 / 100 | 20 / 21 / 100 | 25 / 28 / 100 | 21 / 23 / 100 | 21 / 25 / 100 |
| On the most frequent machine, % | 30 / 72 / 100 | 28 / 98 / 100 | 28 / 48 / 100 | 28 / 33 / 100 | 11 / 13 / 100 | 11 / 31 / 100 | 7 / 8 / 100 | 10 / 12 / 100 |

- **Six of the eight are within 1.6 times their limit.** Where depots send for 89 to 97% of the time, only more links or fewer bytes can help. Reference is below the limit, which counts only the honest links and adds 0.4 s of message delays.
- **Default is at 2.25 times its limit, and waits.** With hostile depots, 90% hold a receipt after 1.22 s and the last after 1.88 s. Nearly all of the last tenth prefer a hostile depot, and the last one opened seven connections. Publication adds 0.4 to 0.5 s, of which the model's bytes need 0.07 s. Without faults the tail is 0.07 s, and 98% of the last tenth ran on one load machine.
- **National on 28 stores now meets its goal,** with 6.4 and 5.0 s against 7.4 and 6.8 s at b9db9baa, and 640 instead of 915 core-seconds. The machines differed, with up to 28% steal here and 40% there, so that does not measure the changes in between.
- **Storm no longer has a tail.** The storm costs 13 GB and 300 core-seconds of its period, and no round time.
- **Tasks has a p99 of 10 s from last byte to receipt,** against 1.2 s at e5cb9fc8, at the same round time. That matches the waiting units of Storm above, but was not traced.
- The report of Tasks needs almost five minutes for its promise check, on one core.
