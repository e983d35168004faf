# Depot CPU per compact round

## Problem

A round of `compact/unsliced.toml` should cost a third of the 79 core-seconds of release 0.2.0, and one of `compact/spread.toml` a third of 164. Both are missed. All figures here are from Intel vCPUs, and those of 0.2.0 from AMD ones, so they give no ratio.

| Workload | Machine, shared with the units | Core-seconds per round |
| --- | --- | --- |
| Burst, period 12 s, nine rounds | 8 idle vCPUs | 38 to 44, and 54 in the machine's first round |
| Burst, period 20 s, three rounds with profiling | 16 shared vCPUs | 59 to 69 |
| Spread, one round | 32 shared vCPUs | 134 |

## Where the time goes

Shares of the stores' profile in a burst. The rows overlap. Validators add 8%.

| Work | Share |
| --- | --- |
| System calls | 17% |
| Garbage collection | 9% |
| Running sums | 8% |
| SHA-256 | 7% |
| Encoding patches | 7% |
| Copying memory | 6% |
| Scheduler | 6%; 13% when spread |
| TLS handshakes | 5% |
| Signing, and verification without tables | 4% |

Nothing dominates. The [roofline](release-targets.md#cpu-roofline) of 26 core-seconds, which includes the units' share but not patches or handshakes, is as large as the target.

## Each change

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| A large ledger value starts its own table block. Reading log hashes took 3.2 core-seconds of a spread round's profile. | 138 | 132 | Kept. One simultaneous pair of spread runs, both without key tables. |
| `memory_limit_mib` of 1,000 instead of 300, median of nine bursts | 43.8 | 41.2 | Not kept: within the range of the runs, for three times the memory |

## One certificate per batch

It was not built. The profile bounds its gain: in a burst, all that stores sign outside TLS is 0.7 core-seconds a round, and validators verified a spread round's attestations in 1.0. With the entry stores' share, that is an estimated 4% of a burst. Spread uploads reach a holder 80 ms apart, so its batches would have one update unless receipts waited. The format would also stay in receipts and both auditors forever. Its remaining merit is the ledger's size, 127 instead of 521 bytes per update in a prototype with batches of 32.

## Publication

In the profiled burst, stores attested the model within 1 ms of starting on the cutoff of the last round, whose publication took 343 ms. Speculation had left no sum to compute. The rest is the blocks of the cutoff and the model, and the reader's download of 8 MB beside the opening of the next round; those were not timed apart.

## Not tried

- Nearly half of the patch encoding still ran on request, while the round opened.
- Each replica is copied into frames and out again, which is 3% of the stores' time.
- Scrubbing took 4 core-seconds in the stores of a spread round, because its passes over a small disk repeat often.
- Each spread update is submitted in seven requests. Their handler took 2.4 core-seconds, of which 1.9 checked entries.
