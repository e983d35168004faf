# Figures before release 0.3

Round times and commit latencies here are those of release 0.2.0, whose compact workload had updates of 254 KB and downloads of
340 KB. The disk benchmark is that of the first packs. Ledger length, rebuilding and commands were not measured again for 0.3.
[performance.md](../docs/performance.md) has the current figures.

## Limited links

These runs use the commands for [several machines](../docs/scenarios.md#several-machines), with files in [`scenarios/`](../scenarios). Each store has a virtual machine with eight AMD EPYC cores and tmpfs, and two more simulate the units. Links are tunnels with 1,000 Mbit/s, a round trip of 20 ms, a 60,000-byte MTU and BBR. Processors can differ by a factor of two.

Half of the units prefer the two hostile depots. Semicolons separate runs. Unless stated otherwise, every run saved all timely honest updates and passed its audits.

The roofline is the time to send (downloads + 4 × uploads) at 125 MB/s per honest, live depot. The peer is an [ideal central server](../docs/scenarios.md#ideal-central-server) on one of the same links.

| Compact workload, after a warm-up round | Rounds, s | Roofline, s |
| --- | --- | --- |
| `compact`: healthy; the second run on other machines | 3.7, 3.5, 3.8; 4.5, 4.8, 4.9 | 2.4 |
| The same with CUBIC | 3.8, 3.2, 3.3 | 2.4 |
| Two depots dead | 4.4, 4.5, 4.4 | 3.4 |
| `compact/hostile`: two throttle, and delay proposals | 4.8, 5.1, 4.6; 4.8, 5.0, 4.9; 4.7, 4.6, 4.8 | 3.4 |
| The same with CUBIC | 4.6, 4.7, 4.7 | 3.4 |
| `compact/hostile-stalling`: six behaviors | 4.6, 5.0, 4.9 | 3.4 |
| [Delays just inside the thresholds](hostile-round.md) | 4.9, 5.3, 5.3 | 3.4 |
| Every depot behavior at once | 6.2, 5.3, 4.7 | 3.4 |
| Ideal central server | 6.0, 5.9, 5.9 | |
| `compact/cold-fleet`: no unit has a copy | 9.1, 8.2, 8.3 | |
| `compact/short-period`: 20 rounds of 8 s, two hostile; audits fall behind | 4.7 to 8.2 | 3.4 |
| `compact/tenfold-7-stores`: 200,000 units on four machines, two depots dead | 43.7, 39.5, 40.3 | 34 |
| `compact/tenfold-28-stores`: that fleet on nine machines | 8.9, 8.8, 8.5 | 6.1 |

A unit with a saved update moves 0.62 MB on average, or 0.7 MB beside hostile depots and then at most 1.5 MB. With check-ins, the fleet moves 1.1 to 1.3 GB per round, or 4.6 GB if cold. A store peaks at 335 to 384 MB, or 1,056 MB with 200,000 units on seven stores.

| Reference workload, without a warm-up round | Rounds, s | Release 0.1.0, run in turn | Roofline, s |
| --- | --- | --- | --- |
| `links/1000-healthy` | 21.3, 19.6, 20.0 | 20.8, 20.3, 19.9 | 17.4 |
| `links/1000-two-down` | 29.7, 27.5, 26.9 | | 24.3 |
| `links/1000-hostile` | 28.1, 27.1, 26.3; 26.6, 25.4, 25.0; 26.7, 25.4, 25.9 | 38.4, 42.3, 35.8 | 24.3 |
| The six stalling behaviors instead | 26.6, 26.4, 25.6 | | 24.3 |
| Ideal central server | 33.5, 33.2 | | |

Publication takes 0.2 to 0.7 s of these rounds. Hostile depots raise a unit's traffic from 4.1 to 4.2 MB on average, and from 4.3 to 4.8 MB at most.

In one run of `links/catchup-hostile`, 5,000 units verified 152 missed rounds within 10.8 s and 78 KB each, and the live round was 7% slower.

The runs above predate the present limit on unacknowledged replicas. These have it, and are [emulated](../docs/scenarios.md#emulated-links) with CUBIC and a 60,000-byte MTU, so all processes share 32 cores.

| Scenario | Rounds, s |
| --- | --- |
| `compact/hostile` | 5.8, 5.4, 5.4 |
| `links/1000-hostile`, period 45 s | 32.1, 28.3, 25.2; 31.0, 26.9, and 43.8 with 40% CPU steal |
| `links/rebuild`: a depot refills during the second round, and has all blobs after 41 s | 25.7, 23.3, 21.0 |

### Thin, lossy and unequal links

These single runs are [emulated](../docs/scenarios.md#emulated-links) with CUBIC on 8 or 16 cores of a shared machine. Cellular units have 0.5 to 4 Mbit/s. Delay is from the end of training to the receipt, less one upload, at p99.

| Case | Result |
| --- | --- |
| `compact/slow-depots`: 30 Mbit/s, two hostile | 150, 144 and 140 s. With overloaded cores, a first round saved 1,408 of 1,410. |
| `compact/slow-units`: 0.04 Mbit/s | The last receipts arrive after 297 and 286 s of 300. |
| Reference, two hostile; 200 Mbit/s, 0.1% loss, 40 ms between depots and 80 ms to units | 171 s, of which publication 5.1 s; the audit takes 220 s. The roofline is 130 s at 23.5 MB/s. |
| Reference, cellular units, two hostile; 60,000-byte MTU | Delay 2.3 s |
| The same at 200 Mbit/s and 1,500 bytes | Delay 60.3 s; 55.2 s with two dead |
| `links/cellular-two-hostile`: 100 to 1,000 Mbit/s | 1,391 of 1,392 saved; 1,385 with overloaded cores |
| `links/unequal`: one round of only the sampled units, 30,000-byte MTU, no audit | Transfers took 35.7 and 37.6 s with [close variants](unequal-links.md#packet-loss-again) of the present admission, and 35.1 s with release 0.1.0 |

### Background traffic

These single runs are [emulated](../docs/scenarios.md#emulated-links) on eight cores of a shared machine, scaled to 200 Mbit/s, 2,000 units and 400 sampled. An audit that reaches into the next round waits for it.

| Scenario in `links/` | Rounds, s | Audits, s |
| --- | --- | --- |
| `1000-healthy` | 23.2, 24.8 | 6.6, 6.0 |
| `1000-hostile` | 32.5, 31.4 | 6.5, 7.5 |
| `1000-readers`: 500 per store; 546 of 547 saved | 29.0, 28.9 | 17.7, 5.3 |
| 100 per store, after a warm-up round | 27.6, 27.5 | 17.8, 6.4 |

### Cellular data

`compact/data-usage` ran five rounds on one busy machine, with unit links of 0.1 to 10 Mbit/s. In TCP payload, a sampled round costs a unit 635 KB, a check-in 4.1 KB and a candidate 346 KB. With an assumed 5% for packet headers, that is 654 MB a month. [Sizing](../docs/operations.md#sizing) uses the smaller patches of real training.

## One machine

This virtual machine has 32 AMD EPYC vCPUs, 125 GB of memory and Go 1.26.8. All 14 daemons and the units share it and tmpfs. Each figure is the worst of three rounds, and the runs of `full` alternate with release 0.1.0. The host was busy in the last run of each row, and so overloaded in a further compact run that it ended without a report.

```sh
go run ./cmd/fedledger-bench run scenarios/compact.toml --directory /dev/shm/bench
TMPDIR=/dev/shm go test ./internal/bench/scenario -run '^$' -bench Roofline -benchtime 2x
```

| Scenario | Round time, s | CPU roofline, s | Store peak, MB | Store CPU per run, s |
| --- | --- | --- | --- | --- |
| `compact`, period 9 s | 2.8; 1.9; 2.7 | 0.8-0.9 | 349 | 293-354 |
| `full`, period 14 s | 5.7; 5.4; 7.6 | 2.6-2.8 | 335 | 542-588 |
| The same with release 0.1.0 | 4.6; 4.7; 7.0 | | 645 | 424-469 |

The [roofline](release-targets.md#cpu-roofline) adds up TLS, file writes, hashes, sums, signatures and check-ins. Check-ins, sums and the encoding of patches run after the transfers, so they are outside the round time. On the virtual disk, durable writes of a round's replicas alone take 1.2 to 1.4 s, or 8 s for the reference workload.

The audit of a reference round takes 1.0 to 1.4 s here. Encoding an update takes 29 to 34 ms on one core: `go test ./internal/learning/update -run '^$' -bench FullSizeUpdate/EncodeDelta/1bit -cpu 1`.

### Disk

Durable writes by 64 writers to ext4 on a virtual disk of an idle 32-core AMD EPYC, in three runs. Requests are writes and flushes at 1,000 Mbit/s.

```sh
go test ./internal/daemons/store/blobfiles -run '^$' -bench Put -benchtime 300x
```

| Blob size | Requests a second, packs | One file per blob | Highest rate, packs, MB/s | One file per blob |
| --- | --- | --- | --- | --- |
| 254 KB | 210-212 | 4,307-4,318 | 964-1,065 | 667-818 |
| 2 MB | 222-227 | 536-537 | 1,533-1,728 | 1,787-2,036 |

### Submit to commit

Seven validators run in one process, with TLS, fsync and `min_block_interval` 0. Ranges cover three runs, of which only the fastest burst had a quiet host.

```sh
go test ./internal/daemons/validator -run '^$' -bench SubmitToCommit -benchtime 1x
```

| Load | Live | p50, ms | p99, ms | CometBFT p50 | CometBFT p99 |
| --- | --- | --- | --- | --- | --- |
| 100 entries/s for 10 s | 7 | 7.1-7.8 | 12.4-13.7 | 33-41 | 49-400 |
| 100 entries/s for 10 s | 5 | 7.1-7.4 | 11.9-14.3 | 194-764 | 418-1,778 |
| Burst of 1,400 | 7 | 172-333 | 177-333 | 179-313 | 179-314 |
| Burst of 14,000 | 7 | 790-989 | 968-1,203 | 1,038-1,056 | 1,068-1,273 |

Each validator verifies six signatures per entry. CometBFT 0.40.0 ran on another machine of the same kind, also in one process, with unsigned 500-byte transactions and [tuned timeouts](release-targets.md#cometbft-settings).

## Ledger length and growth

Ranges cover four runs on four cores of a busy AMD EPYC, on tmpfs.

```sh
go test ./internal/ledger/ledgerdb -run '^$' -bench 'LongLedger|RoundGrowth' -timeout 0 -block-count 10000000
```

| Operation | 10,000 blocks | 10,000,000 blocks (5.4 GB) |
| --- | --- | --- |
| Restart, ms | 12-15 | 17-24 |
| A client syncs 150 missed rounds, ms | 2.8-3.6 | 2.9-3.9 |
| Receipt from the last 150 rounds, us | 32-37 | 35-47 |
| Receipt from any round, us | 38-42 | 176-234 |
| Consistency proof from any size, us | 14-15 | 76-121 |

A round adds 1.4 MB with 1,400 updates at random times, 1.9 MB with 2,000, and 2.5 MB if each of those has its own block.

## Rebuilding a depot

One depot starts with empty disks beside five intact ones, on one overloaded machine, with 10,000,000 blocks and 20,000 units. In three runs, it voted and attested updates after 10.3 to 13.1 s. Older blocks use idle link capacity: with `-history-rounds 100`, on loopback and eight cores, it had all 100,000 after 16 s.

```sh
go test -tags external ./internal/testing/e2e -run TestExternalWipedDepotStartsFromASnapshot -v -timeout 0 -history-rounds 10000 -history-sample 2000
```

## Commands

CPU time and peak resident memory of one run under `/usr/bin/time`, with `GOMAXPROCS=4` on a busy 32-core AMD EPYC, where repeated runs differ by up to a factor of 1.8. The seven depots run on loopback, set up as in [deployment.md](../docs/deployment.md). With the built-in model, eight running units and a few rounds, the first table shows the cost of the unit list. A `GET` row gives the elapsed time of three requests with `curl`.

| Command or `GET` | 20,000 units | 200,000 units |
| --- | --- | --- |
| `genesis create`, `genesis sign` | 0.3 s, 49 MiB | 1.6-2.3 s, 178 MiB |
| `status`, `sync`, `block`, `model get`, `proposal list`, `unit explain` | 0.1-0.2 s, 37 MiB | 0.5-0.9 s, 79 MiB |
| `proposal create`, `show` and `submit`, for up to 5,000 units; `unit check` | 0.2-0.3 s, 52 MiB | 0.9-1.2 s, 158 MiB |
| `unit find` | 0.3-0.4 s, 51 MiB | 2.2-3.4 s, 212 MiB |
| `audit`, `archive` | 0.3-0.4 s, 58 MiB | 2.0-2.8 s, 206 MiB |
| `fedledger-audit --archive` | 2.5 s, 79 MiB | 14 s, 289 MiB |
| `/v1/genesis`, 2.6 or 26 MB | 93-127 ms | 292-838 ms |
| `/v1/fleet` and `/v1/explorer/faults`, first request | 98-249 ms | 550-1,163 ms |
| Their later requests, other explorer queries, searches and CSV exports | 8-53 ms | 7-70 ms |

| Command | Small input | Tenfold input |
| --- | --- | --- |
| `evaluate`, 1 or 10 years of hourly rows | 0.3 s, 34 MiB | 2.7 s, 68 MiB |
| `evaluate`, 51,000 or 510,000 shuffled per-minute rows | 0.3 s, 32 MiB | 2.9 s, 45 MiB |
| `evaluate`, 10 or 100 files of a year | 3.2 s, 34 MiB | 24 s, 35 MiB |
| The same for one week, with `--from` and `--to` | 0.5 s, 34 MiB | 4.3 s, 36 MiB |
| `calibrate` on those files, with four cores | 0.4 s, 43 MiB | 3.5 s, 70 MiB |
| `audit --round`, 20 `1bit` updates of 200,000 or 2,000,000 parameters | 0.2 s, 46 MiB | 0.6 s, 128 MiB |
| `fedledger-audit --round` on the same | 0.9 s, 67 MiB | 1.4 s, 153 MiB |
| `model get` of those models | 0.05 s, 31 MiB | 0.2 s, 53 MiB |
