# Signatures and encoding in a burst

**Problem.** Seven validators on 32 cores should commit 14,000 entries in 1.0 s. Release 0.1.0 needed 1.9 to 2.2 s, and the first code of protocol version 2 needed 3.0 to 3.8 s. Its profile had 63 core-seconds: 31 for signatures, 7 for encoding and 5 for decoding unit keys. The serial engines spent 5 of their 10 on rechecking the pool after each block.

## Kept

Each row disables one change in the final code. Times are the p99 of `BenchmarkSubmitToCommit`, three runs on an idle machine.

| Without | p99, s |
| --- | --- |
| Nothing | 1.07-1.14 |
| Tables for the store keys | 1.45-1.62 |
| Skipping the recheck while the state is unchanged, and checking an update without a block builder | 1.44-1.55 |
| Comparing a unit key with the eight keys of small order, instead of decoding it | 1.37-1.47 |
| Encoding and decoding certificates without reflection | 1.10-1.22 |

The last gain is within the noise. That variant still hashed certificates for the verification cache without reflection, and encoded envelopes without it; those were not timed alone.

## Tables

Five of an entry's six signatures come from seven keys. With 480 KiB of multiples per key, the verification equation takes 64 additions and no doubling. The equation and the comparison of bytes are those of `crypto/ed25519`, so no rule changes. Tests compare the verdicts on every point of small or mixed order in the edge cases, non-canonical encodings and flipped bits.

| Implementation | Time relative to curve25519-voi |
| --- | --- |
| The library's `Add`, 6-bit digits | 0.6, on a loaded machine |
| The same with 8-bit digits | 0.65: 25-33 us against 38-50 us |
| Affine terms on the field arithmetic of filippo.io/edwards25519 | 0.4, on a loaded machine |

I had expected a third from the first two. But the library's own verification uses AVX2 and its `Add` does not, and the final inversion costs as much as 30 additions. An affine term saves two of nine multiplications, and the five attestations share one inversion, which the last row does not include.

## Wider tables

Digits of 10 bits need 52 additions instead of 64, for 1.5 MiB per key. With them, and with update entries decoded without the library, a run's CPU time fell from 31 to 28 core-seconds, but the p99 stayed at 1.08 to 1.13 s: the burst waited for the larger tables. A validator now builds them at its start. On a quiet host the p99 was then 0.97 s, against 1.10 s with 8-bit digits; two runs on a busy host took 1.09 and 1.20 s.

Sharing 28 verification slots among the seven validators of the benchmark lowered the median from 0.85-0.89 to 0.62-0.67 s, but raised the p99 from 1.04-1.07 to 1.06-1.15 s, and was removed.

## Not built

- **Batch verification under ZIP-215.** By operation counts, an entry would take about 90 us instead of 180. It needs a second rule in three verifiers forever, and gains nothing while entries arrive one by one, as they do at the real period.
- **Removing the vote log's fsync.** With all files on tmpfs, the p99 was 0.96 to 1.01 s against 1.07 to 1.09 s, so all writes together cost 0.1 s.

## Only the libraries

Release 0.3 asked whether both special paths still pay. The bursts are the p99 of `BenchmarkSubmitToCommit` in three alternating runs on 32 Intel vCPUs with little other load.

| Variant | Burst of 1,400, ms | Burst of 14,000, s | Core-seconds per round of `compact/spread.toml`, one run |
| --- | --- | --- | --- |
| Both paths | 160, 160, 164 | 1.31, 1.22, 1.20 | 134 |
| **The library encodes certificates** | 207, 187, 191 | 1.69, 1.37, 1.44 | Not measured |
| The library also verifies all signatures ([a patch of 05f194d](alternatives/library-verification.patch)) | 312, 263, 250 | 2.15, 1.97, 1.93 | 138 |

The second encoder and decoder is removed, for 30 ms in a burst of a whole round. The tables stay. The [CPU target](depot-cpu.md) is missed with or without them, but their 208 lines save 70 ms in such a burst, and a quarter of the time of a large one.
