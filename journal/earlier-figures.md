# Earlier figures

Measurements of release 0.1.0 and of steps towards 0.2, kept for comparison. Machines had eight cores per store, a 60,000-byte MTU and BBR. The rooflines assume 112 MB/s, although the links carried 125 MB/s.

## Round time of release 0.1.0

These runs precede the present design of transfers, and their emulator was a prototype.

| Scenario, three rounds | Setup | Round time, s | Roofline, s | Target, s |
| --- | --- | --- | --- | --- |
| `1000-healthy`, three runs alternating with the baseline | Machines | 19.2-20.6; baseline 22.8-25.2 | 19.4 | 22.5, met |
| `1000-two-down` | Machines | 26.3-27.8 | 27.1 | 31, met |
| [`byzantine-full`](../scenarios/byzantine-full.toml) at 1,000 Mbit/s, 1,400 downloads | Emulated | 38.1-39.5 | 25.0 | 31, one failover of 5 and two view timeouts of 1, missed |
| `200-healthy` | Emulated | 97.0-97.3 | 97 | 112, met |
| `200-two-down` | Emulated | 139-141 | 136 | 157, met |
| `200-two-down-no-dropout` | Emulated | 187-195 | 179 | 206, met |
| `unequal`, 100 to 1,000 Mbit/s | Emulated | 34.7-36.5 | 31.5 | 41, met |
| `tenfold`: 200,000 units, 20,000 sampled, 4 stores | Machines | 49.6-50.4 | 48.6 | 60, met |
| `2-stores`, 4,000 sampled † | Machines | 22.4-23.4 | 19.4 | |
| `4-stores`, 8,000 sampled † | Machines | 24.8-25.9; one store 24.4-25.3 | 19.4 | 1.2 times one store, met |

† Measured on four cores and without the [pacer](../docs/architecture.md#links); the runs with several stores had two rounds.

The roofline of equal links is what a depot sends: (sampled + 4 × uploads) × 2 MB over the live stores. That of the unequal links is what they receive: the four fast depots hold every blob, and the three slow ones share the fifth replica at 800 Mbit/s in all.

The peer is an [ideal central server](../docs/scenarios.md#ideal-central-server). On one such link it needs 35.7 s for the downloads alone.

## Publication beside two hostile depots

In `publication-hostile`, 80 of 4,000 units are sampled and updates commit until the deadline. Ranges cover all rounds, with CUBIC.

| Case | Setup | Publication, s | Release 0.1.0, s |
| --- | --- | --- | --- |
| As shipped, two runs | Machines, 1,000 Mbit/s | 0.60-0.95 | |
| With `throttle` as the only store behavior | The same | 0.52-0.81 | 1.41-2.42 |
| Without the fault | The same | 0.53-0.77 | 0.59-0.74 |
| Its behaviors in [`compact/hostile`](../scenarios/compact/hostile.toml), with the whole fleet | The same | 0.53-0.86 | |
| 400 units, last uploads 2 s before the deadline | `emulate --link-mbits 200 --loss 0.001 --round-trip 40ms --unit-round-trip 80ms` | 2.23-2.65 | |

In the first two rows, an honest validator sent 23 MB per run, 0.3% of its link during the attack. Release 0.1.0 sent 440 to 446 MB.

## Latency, catch-up and cost

In one run of `catchup-hostile` on machines, all 5,000 units verified 152 missed rounds with at most 78 KB. The slowest took 10.8 s on one load machine and 6.0 s on the other. The live round took 28.7 s, after 26.8 s without the storm.

The tables are from release 0.1.0.

| Measure | Scenario | Result | Target |
| --- | --- | --- | --- |
| Last byte to receipt, p99, healthy | `cellular`, emulated, round 1 | 0.49 s; median 0.28 s | 0.7 s, met |
| The same, two depots crash mid-round | Round 2 | 0.50 s | 1.5 s, met |
| Publication with uploads arriving at the deadline, two down | Round 2 | 0.78 s; 1.11 s in the healthy round | 1.5 s, met |
| The same at 200 Mbit/s | `200-two-down-deadline`, emulated | 1.2-1.5 s | 5 s, met |
| 5,000 units verify 153 missed rounds | [`catchup`](../scenarios/catchup.toml), machines, 1,000 Mbit/s | 4.4 s; at most 47 KB and 7 requests, none to a validator | 10 s, 64 KB and 8, met |
| They all hold the model | The same | 34 s | 60 s, met |
| The live round meanwhile | The same | 22.3 s instead of 19.5, 14% slower | 10%, missed |
| Most bytes of a sampled and an unsampled unit | `1000-healthy` | 4.11 MB and 3.4 KB | 4.2 MB and 10 KB, met |
| Peak memory of a store and a validator | `1000-healthy` | 648 and 86 MB | 768 and 256 MB, met |
| Validator's share of a depot's traffic | `1000-healthy` | 0.2% | 1%, met |

| Miss | Observation |
| --- | --- |
| The round during a catch-up storm | In an emulated run, links fill about 2.5 s later, when the storm's syncs end. Returning and sampled units share the load generator's cores, so the cause is not isolated. |
| A sampled unit moves up to 4.3 MB at 200 Mbit/s, and an unsampled one 10.0 KB | A round there has 36,000 to 89,000 refused requests. |
| A sampled unit moves up to 6.1 MB in `unequal` or after a crash, and 10.2 MB with Byzantine depots | It uploads again when a receipt is late, and downloads again after corrupt content. |
| A store peaks at 848 MB in `unequal` and 895 MB in `tenfold` | It holds 14,000 connections, or 7,000 and the list of 200,000 units. |

[journal/link-pacing.md](../journal/link-pacing.md) and [journal/pacer.md](../journal/pacer.md) have the gain of each change, and the figures for `write_quorum` 3.

## Audit

For release 0.1.0, `go test ./audit -run '^$' -bench LedgerOnly -benchtime 3x` verified 40 full rounds in 1.19 to 1.22 times the signature roofline.
