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

## After notices, one admission scheduler and streaming

The question: do the gains that these changes show on one machine hold at full size, where links bind? In particular, does the storm still collapse, and what does a round of Large then wait for?
