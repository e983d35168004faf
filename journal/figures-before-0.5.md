# Figures before release 0.5

This was the manual's page on performance until release 0.5.

Round time is transfer time plus publication time, as [scenarios.md](../docs/scenarios.md#report) defines them. Rounds have 20,000 units, 2,000 of them sampled, 30% dropout after the download, and 2,000,000 parameters.

| Workload | Update | Download |
| --- | --- | --- |
| **Compact**, the defaults | 42 KB | 220 KB, more than [the PyTorch example](../docs/units.md#traffic-and-memory) needs |
| **Unsliced**, the defaults of protocol version 2 | 254 KB | 340 KB |
| **Reference**, incompressible | 2 MB | 2 MB |

Each round time is the worst of its runs. Unless stated otherwise, they saved all timely honest updates and passed their audits. The figures are of release 0.3, and those marked † of earlier builds of it. The [journal](release-0.3-targets.md) has every round, its commit, and the comparison with 0.2.0.

## Separate machines

Each row is one run with the commands for [several machines](../docs/scenarios.md#several-machines) and a file in [`scenarios/`](../scenarios), at the stated period. Each depot has a virtual machine with eight cores and a virtual disk. Links are tunnels with 1,000 Mbit/s, a round trip of 20 ms, a 60,000-byte MTU and BBR. Processors can differ by a factor of two.

*Two hostile* depots throttle transfers and delay proposals, and half of the units prefer them. The roofline is the time to send (downloads + 4 × uploads) at 125 MB/s per honest, live depot. The real period is 300 s; timers follow the period.

| Workload and depots | Scenario | Rounds × period | Round time, s | Roofline, s |
| --- | --- | --- | --- | --- |
| Compact, healthy | `compact` | 3 × 300 s | 2.2 | 0.8 |
| The same, but no unit has a copy of the model | `compact/cold-fleet` | 3 × 20 s | 6.2 | 4.8 |
| Compact, two hostile | `compact/hostile` | 3 × 300 s | 3.6 | 1.1 |
| Compact, two that stall every stage | `compact/hostile-stalling` | 3 × 8 s | 2.6 | 1.1 |
| Compact, two hostile, machines with two cores | `compact/hostile` | 3 × 15 s | 5.5 | 1.1 |
| Unsliced, two hostile | `compact/hostile` with the model of `compact/unsliced` | 3 × 300 s | 4.8 | 3.4 |
| The same on machines with two cores | | 3 × 25 s | 11.4 | 3.4 |
| Unsliced, two killed / paused / cut off 0.5 s into a round | | 2 × 14 s | 4.6 / 4.9 / 8.1 | |
| Reference, healthy | `links/1000-healthy` | 3 × 32 s | 20.1 | 17.4 |
| The same beside 500 readers per store | `links/1000-readers` | 2 × 50 s | 22.4 | 17.4 |
| Reference, links of 100 to 1,000 Mbit/s | `links/unequal` | 3 × 80 s | 34.5 | |
| Reference, two killed / paused / cut off 10 s into a round | | 2 × 40 s | 23.2 / 23.7 / 23.6 | |
| Reference, two hostile, two runs | `links/1000-hostile` | 3 × 300 s | 31.1 | 24.3 |
| The same beside the audit of the previous round | | 20 × 40 s | 29.0 | 24.3 |
| 200,000 units, 20,000 sampled, two down † | `compact/tenfold-7-stores` | 2 rounds | 14.2 | |
| 1,000,000 units, 30,000 sampled, two down † | `compact/million` | 1 × 150 s | 32.2 | 25.8 |

`compact/short-period` saved every update in 100 rounds of 4 s with two hostile depots, within 3.6 s. But its audits fell behind, and 19 outlasted the retention of four rounds.

An [ideal central server](../docs/scenarios.md#ideal-central-server) with two cores and one such link takes 4.1 to 5.0 s for a compact round.

A unit with a saved update moves 0.30 MB in a compact round, and 4.1 MB in a reference round, or 4.2 MB beside hostile depots. A store peaks at 360 MB at the real period, at 801 MB with 200,000 units †, and at 2,024 MB with a million †.

If 250,000 of the million return within a minute after 150 missed rounds, the live round takes 78 s and saves every update. Only 37% of them catch up at their first attempt, within 111 s †.

### Thin and lossy links

Two depots are hostile.

| Links | Method | Result |
| --- | --- | --- |
| Reference with cellular units | One round of `links/cellular-two-hostile` | Every timely update is saved. At p99, a receipt comes 10 s later than the unit's uplink allows. |
| Compact at 10 Mbit/s † | One round of `compact/slow-depots` with `depots.link_mbits = [10]`, on one machine | The round takes 197 s, and its audit passes. A model file takes 7 s of a link, so concurrent probes of them time out. |
| Reference at 200 Mbit/s with 0.1% loss and CUBIC; 40 ms between depots and 80 ms to units | [Emulated](../docs/scenarios.md#emulated-links) `links/1000-hostile`, four runs of one round of 230 s on two machines | The round takes 161 to 191 s, against a roofline of 130 s at 23.5 MB/s. Its audit takes 36 s. |

## Overload

The scenarios in [`overload/`](../scenarios/overload) limit one resource, and raise the load in steps to several times its capacity. The table compares the worst overloaded round with the best round of its run. Ranges cover one run on each of three virtual machines with eight cores and tmpfs, which ended before its audits.

| Scenario | Updates of the worst round | With two hostile depots | Saved in the next normal round |
| --- | --- | --- | --- |
| `cpu`: all stores share one core † | At least 71% | | 97-100% |
| `cpu-short`: the same with a period of 10 s | 33-68% | 30-67% | 26-77% |
| `memory`: one shared core, and heaps of 32 MiB | 47-72% | 50-68% | 56-100% |
| `disk` | 74-84% | 75-82% | 100% |
| `link`, release 0.4, five runs on eight cores of one machine | 86-93% | | 100% |
| `descriptors` | The highest load saves the most | The same | 100% |

- Units that missed rounds catch up in the same queue as the sampled units. On the slowest machine, `cpu-short` therefore needed three normal rounds to recover.
- `descriptors` collapses if all depots and units share two cores, or three slow ones.

## One machine

All 14 daemons and the units share 32 AMD EPYC vCPUs and 128 GiB, with Go 1.26.8. Each row has three runs. Depot CPU is the median per round, of all stores and validators.

```sh
go run ./cmd/fedledger-bench run scenarios/compact.toml --directory /dev/shm/bench
TMPDIR=/mnt/disk go test ./internal/bench/scenario -run '^$' -bench '^BenchmarkRoofline$' -benchtime 1x
```

| Scenario | Period, s | Round time, s | Depot CPU, s |
| --- | --- | --- | --- |
| `compact`, tmpfs | 9 | 1.4 (3.1) | 48 |
| `compact/unsliced`, tmpfs | 9 | 1.8 (4.6) | 59 |
| `overload/two-cores`: the same with two cores per depot | 20 | 1.9 (3.3) | 46 |
| `compact/spread`, tmpfs, with uploads over 60 s † | 70 | | 127 |
| `full` with two depots down, tmpfs | 14 | 8.1 | 168 |
| `full`, virtual disk † | 45 | 23.7 | 230 |

The times in parentheses are of one run in which the host withheld 8 to 11% of the CPU time. The processors limit `full` on tmpfs, where 0.2.0 was faster. On the disk, its rounds take 1.1 to 1.8 times as long as the durable writes alone, which the second command measures.

5,000 units catch up on 150 rounds within 5.5 s †. The journal has the cost of [long ledgers, rebuilds and each command](figures-before-0.3.md#ledger-length-and-growth), measured for 0.2.0, and that of [commands with a million units](million-units.md#the-genesis-file).

### Disk

Durable writes by 64 writers to a virtual disk of a 32-core Intel Xeon, in three runs †. Requests are writes and flushes at 1,000 Mbit/s.

```sh
go test ./internal/daemons/store/blobfiles -run '^$' -bench Put -benchtime 300x
```

| Blob size | Requests a second, packs | One file per blob | Highest rate, packs, MB/s | One file per blob |
| --- | --- | --- | --- | --- |
| 254 KB | 212-235 | 4,668-4,741 | 740-1,002 | 420-495 |
| 2 MB | 230-289 | 595-596 | 1,021-1,066 | 1,421-1,721 |

### Submit to commit

Seven validators run in one process, with TLS, fsync and `min_block_interval` 0. Ranges cover three runs.

```sh
go test ./internal/daemons/validator -run '^$' -bench SubmitToCommit -benchtime 1x
```

| Load | Live | p50, ms | p99, ms | CometBFT p50 | CometBFT p99 |
| --- | --- | --- | --- | --- | --- |
| 100 entries/s for 10 s | 7 | 7.2-7.6 | 10.8-13.2 | 33-41 | 49-400 |
| 100 entries/s for 10 s | 5 | 6.7-7.1 | 10.4-12.2 | 194-764 | 418-1,778 |
| Burst of 1,400 | 7 | 189-241 | 217-241 | 179-313 | 179-314 |
| Burst of 14,000 | 7 | 916-1,004 | 1,291-1,332 | 1,038-1,056 | 1,068-1,273 |

Each validator verifies six signatures per entry. CometBFT 0.40.0 ran on another machine of the same kind, also in one process, with unsigned 500-byte transactions and [tuned timeouts](release-targets.md#cometbft-settings).

## NVIDIA FLARE

FLARE 2.9.2 ran with its production server and 2,000 light clients, and fedledger 0.4.0 alternately on the same six cores, both with TLS and tmpfs. FLARE keeps no replica, receipt or ledger. Flower was not measured.

| 2,000 clients, 2 million parameters | Runs | Round, s | Server CPU, s |
| --- | --- | --- | --- |
| FLARE, int8 | 2 | 65 to 72 | 112 to 122 |
| fedledger, Reference | 3 | 35 to 45 | 182 to 213, in seven depots |
| fedledger, Default | 2 | 8 to 11 | 41 to 49 |
