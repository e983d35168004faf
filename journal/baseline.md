# Baseline

baseline_commit: 8e14b60ab2fc889112cc516eb1d5c5770ffa6155

This is the first commit on which `scenarios/full.toml` was seen to pass, before any tuning of the whole system.

```sh
go run ./cmd/fedledger-bench run scenarios/full.toml --directory DIR
```

One run, on one 32-core AMD EPYC virtual machine with ext4, Go 1.26.8. Builds and tests of other work ran at the same time (load average 100 to 200), so these times are an upper bound. For a comparison, time this commit again, alternately with the new one, on a quiet machine.

| Round | Saved | Last model download | Transfer | Publication | Receipt p99 | Audit |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,390 of 1,390 | 2.91 s | 11.64 s | 0.53 s | 2.49 s | 1.15 s |
| 2 | 1,399 of 1,399 | 1.87 s | 12.41 s | 0.91 s | 3.87 s | 1.03 s |
| 3 | 1,402 of 1,402 | 1.95 s | 13.37 s | 0.90 s | 2.56 s | 2.90 s |

`round_seconds_max` was 14.27, with three audited rounds and no violation. All 18,000 unsampled units checked in each round.

| Process, whole run | CPU | Peak memory | Sent |
| --- | --- | --- | --- |
| Store | 89 to 94 s | 639 to 650 MB | 8.2 to 8.7 GB |
| Validator | 12 s | 89 to 97 MB | 17 to 19 MB |
| Load process (10) | 33 to 38 s | 348 to 367 MB | |

Units saw 34,000 to 68,000 failed requests per round, a median of 23 to 35 per upload in the first two rounds.
