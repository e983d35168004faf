# Targets of release 0.5

## Goals

Figures without a remark are from one run each of b7c40703 on separate machines; [phase-tables.md](phase-tables.md#each-workload) shows where their time goes. Those of 0.4.0 are from that file's [first tables](phase-tables.md), on other machines.

| Goal | 0.4.0 | 0.5 | State | What stands in the way |
| --- | --- | --- | --- | --- |
| Default, two hostile, 2.0 s | 2.3 to 2.6 | 2.34 | Missed | The last tenth of the units first lose time at a hostile depot, for 0.66 s. A unit [cannot tell](burst-consensus.md#what-stands-in-the-way) that from its own slow link. Three runs of ad84028d had 1.87 to 2.17 s. |
| Default, healthy, 1.3 s | 2.05 to 2.3 | 1.62 | Missed | With the real patch sizes the links need 1.08 s, and publication takes 0.33 to 0.53 s. |
| Receipt: median 0.3 s, p99 0.8 s | | 0.54; 1.04 | Missed | An update crosses a busy link [eight times](burst-consensus.md#what-stands-in-the-way). |
| Reference, 1.1 times the limit | | 0.98 | Met at a period of 90 s; unmeasured at 300 s | |
| National, 20 s | 49 | 16.0 | Met | |
| National on 28 stores, 7 s | | 6.4 | Met | |
| Large, 20 s; publication 2.5 s | 39; 9.4 | 15.4; 1.6 | Met | |
| Storm, 15 s during and after it | 272, 147 | 11.7, 12.0 | Met | |
| Storm: notice in 15 s, and `Sync` in 60 s, at p99 | 75% caught up | 1.5; 20 | Met | |
| Tasks, 30 s | | 22.8 | Met | |
| Depot CPU on one machine: Default 20, Reference 90, Large 250 core-seconds | 53; 200 | 40; 190; 270 | Missed | No cause has more than a sixth of Default. The [floor](depot-cpu.md#breakdown) of the protocol's checks is 16 for Default, and above 90 for Reference. |
| Store memory: 1.5 GB at 47.7M parameters, 3 GB at 205M | 4.3 | 0.93; unmeasured | Met at 47.7M | The one run at 205M had 3.6 to 5.0 GB, before the [limits](tuning.md#each-change) in bytes. |
| 90% of the peak at ten times the capacity | | 27 to 85% for CPU and disk; descriptors 100% on four cores, 0% on two | Missed | Publication takes a seventh of a short period, and unserved units still cost datagrams; see [overload-waste.md](overload-waste.md#what-stands-in-the-way). |
| A validator with an fsync of 0.5 s, 6 s | 13 to 18 | 7.6 to 8.7, at an earlier build | Missed | The round needs 14 fsyncs, and only signing blocks that are not durable would save enough. |
| The same ratio to the limit with 4 to 16 depots | | 2.5, 2.9, 3.4, 3.7 at 31c2f241 | Missed at 10 and 16 | Each of f consecutive hostile leaders costs a timeout in their first round. The [shorter timers](tuning.md#consecutive-hostile-leaders) are unmeasured there. |
| No release above 1.15 times the best loss | 4.4 | 1.11 to 1.35 | Missed | [Validation data](evaluators.md) that lacks the busiest stops |
| Fewer than 92,000 lines | 85,411 | 103,806 | Missed | The [new features](code-size.md); under 1,000 lines can go without dropping one. |
| CI in 15 minutes | 30 | 33 | Missed | The race detector's step takes 13 minutes, and tests with real deadlines cannot share the cores with it. |

## On one machine

Each pair of commits ran alternately, three times, on 32 AMD EPYC vCPUs with the data in tmpfs and no link limit. Each commit ran its own harness on the same scenario file, with a shorter period than the file's:

```sh
sed 's/^period_seconds.*/period_seconds = 12/' scenarios/targets/default.toml > short.toml
go run ./cmd/fedledger-bench run short.toml --json --directory /dev/shm/bench
```

Commas separate rounds. *Sent* is what all depots sent in the whole run, and *unit traffic* what the units moved for a round. Only 0.5 reports the bytes per period. *Wait* is the time for which the vCPUs waited for the host. Every run audited three rounds, and saved every expected update unless stated.

### Default, against 0.4.0

Two hostile depots, a period of 12 s and one warm-up round. 0.4.0 is 4a8cef51, and 0.5 is da27fd5d.

| Run | Round time, s | Depot CPU per round, s | Bytes per period, GB | Unit traffic, MB | Sent, GB | Wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 3.34, 2.61, 1.84 | 70, 58, 54 | | 636, 631, 636 | 5.76 | 64 |
| 0.5 | 2.45, 2.35, 1.40 | 43, 41, 36 | 1.19, 1.13, 1.08 | 757, 647, 640 | 5.86 | 24 |
| 0.4.0 | 1.81, 1.70, 1.84 | 53, 48, 49 | | 629, 622, 628 | 5.62 | 1 |
| 0.5 | 2.17, 1.49, 1.45 | 40, 37, 35 | 1.16, 1.08, 1.10 | 734, 633, 634 | 5.76 | 1 |
| 0.4.0 | 1.95, 1.96, 1.57 | 59, 50, 49 | | 638, 624, 622 | 5.60 | 14 |
| 0.5 | 2.44, 2.29, 1.39 | 41, 40, 38 | 1.14, 1.11, 1.09 | 739, 646, 649 | 5.75 | 8 |

**The worst round is no faster:** its median is 2.44 s, against 1.96 s for 0.4.0. It is always the first, in which the units of 0.5 move a sixth more bytes. The cause was not traced. The third round is faster in each pair, and the median depot CPU falls from 53 to 40 s.

### Reference, against 0.4.0

Two hostile depots, a period of 18 s and no warm-up round. 0.5 is fd089de8.

| Run | Round time, s | Depot CPU per round, s | Bytes per period, GB | Unit traffic, GB | Sent, GB | Wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 17.77, 19.94, 17.89 | 298, 270, 252 | | 7.11, 6.00, 5.91 | 48.3 | 489 |
| 0.5 | 11.09, 7.37, 16.86 | 201, 184, 279 | 18.2, 21.8, 22.0 | 6.92, 7.11, 7.07 | 62.9 | 224 |
| 0.4.0 | 11.23, 6.82, 12.87 | 209, 192, 200 | | 7.09, 7.09, 7.15 | 64.4 | 124 |
| 0.5 | 11.66, 8.19, 7.41 | 199, 186, 179 | 18.8, 20.8, 21.3 | 7.06, 7.06, 6.94 | 64.6 | 130 |
| 0.4.0 | 11.31, 8.91, 7.19 | 213, 218, 197 | | 7.06, 7.17, 7.09 | 65.2 | 191 |
| 0.5 | 10.66, 8.20, 7.41 | 200, 201, 181 | 19.0, 21.8, 21.1 | 7.08, 7.06, 7.02 | 65.5 | 98 |

The first run of 0.4.0 saved only 68% of its updates and failed, while the host withheld a fifth of the CPU time. The host was busy in every run, so **no difference in round time shows**. In the last two pairs, 0.5 needs 7% less depot CPU.

### `full.toml`, against the baseline

Healthy depots and a period of 22 s. The [baseline](baseline.md) is 8e14b60, which reports CPU time only for the whole run, and 0.5 is ad758343.

| Run | Round time, s | Publication, s | Depot CPU of the run, s | Per round, s | Bytes per period, GB | Sent, GB | Peak of a store, MB | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 10.25, 9.71, 6.25 | 0.75, 0.98, 0.77 | 818 | | | 66.6 | 639 | 11 |
| 0.5 | 7.01, 5.42, 5.49 | 0.26, 0.10, 0.13 | 609 | 159, 165, 171 | 19.0, 22.0, 21.8 | 67.2 | 508 | 1 |
| Baseline | 6.66, 6.18, 6.80 | 0.92, 0.69, 0.78 | 621 | | | 66.8 | 637 | 5 |
| 0.5 | 7.25, 5.74, 5.61 | 0.26, 0.11, 0.11 | 638 | 170, 177, 174 | 19.1, 21.6, 21.5 | 66.3 | 459 | 3 |
| Baseline | 6.24, 6.23, 6.50 | 0.59, 0.56, 0.69 | 601 | | | 66.6 | 641 | 2 |
| 0.5 | 7.16, 5.44, 5.50 | 0.29, 0.13, 0.10 | 629 | 168, 170, 175 | 19.1, 21.3, 21.2 | 65.8 | 458 | 3 |

**The worst round is no faster than the baseline's:** its median is 7.16 against 6.80 s, and it is again the first. The later rounds take 5.4 to 5.7 s, against at least 6.2 s. Most of that gain is publication. Both commits move the same bytes with about the same CPU time.

### Submit to commit, against 0.4.0

`BenchmarkSubmitToCommit/live=7` on the virtual disk shows no regression at f8f9b87a. Each cell has the median and the 99th percentile in ms, and semicolons separate runs.

| Load | 0.4.0 | 0.5 |
| --- | --- | --- |
| 100 entries a second | 8.0, 13.1; 7.9, 11.8; 7.8, 12.2 | 8.0, 11.9; 8.2, 13.6; 8.1, 12.5 |
| Burst of 1,400 | 245, 245; 247, 247; 223, 244 | 216, 267; 215, 241; 235, 235 |
| Burst of 14,000 | 1,110, 1,471; 1,058, 1,448; 1,020, 1,450 | 1,031, 1,300; 1,067, 1,405; 932, 1,297 |

## Upgrade from 0.4.0

Two networks were set up by the deployment guide with the programs of 4a8cef51, and upgraded in the order of the changelog. Each had a depot with two stores, a continuous archive, an audit state and four unit daemons. Two of those shared a sensor file, and one needed a declaration. Each then entered version 5, and added a task and an eighth depot.

| Network | Load | Result |
| --- | --- | --- |
| Built-in trainer, 37 rounds | 1,300 simulated units, and `examples/unit` of 0.4.0, later compiled against 0.5 | No void round. Five blocks of more than 512 entries committed among mixed validators. The depot with two stores also returned to 0.4.0 once. |
| PyTorch with `fedledger_trainer` 0.4.0, 17 rounds | The four units | No void round. The 495 noisy values of each unit stayed the same. The archive writer of 0.4.0 exited at version 5, and 0.5 continued its archive. |

Every blob and model file of a finished round, and every receipt, kept its SHA-256. So did the archive's files, except the three that grow. Both auditors passed from the genesis, on the network and on the archive. No flag, configuration key or route of 0.4.0 is missing, nor any metric or JSON field that the comparison sampled.

A first attempt ran both networks on four busy cores. The first network then saved only half of its updates for eight rounds, starting before any depot was upgraded. The PyTorch trainers exceeded their timeouts, which made rounds of the second void, so it was started again alone, with a period of 25 instead of 15 s.

## From a fresh clone

On two cores of a busy machine, at da27fd5d, the README's first command takes 138 s with an empty build cache, and then 39 s. `go test ./...` passes in 21 minutes. On two cores, the ten rounds of its PyTorch example take 276 s.

`run_flower_client` has not run against the `flwr` package. Its assumptions about `to_client` and the base class's default methods match the source of `NumPyClient`.
