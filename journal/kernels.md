# Numeric kernels

## Problem

A full round has 1,400 blobs of 2 MB with five holders each, so the network computes norms over
14 GB and adds 14 GB to sums. Plain loops ran at about 1.2 GB/s, no faster than SHA-256 (1.6 GB/s
here), and would have cost 23 core-seconds a round. Assembly is not allowed, and the Go compiler
neither vectorizes nor unrolls, so instruction count is the limit, not memory bandwidth.

All figures are for one core of a shared 32-core AMD EPYC, at a load average below 10, with
2,000,000 parameters. Each table compares variants that ran side by side. With the machine
oversubscribed, norms ran at 2.8 to 3.0 GB/s and sums at 1.5 to 1.9 GB/s (plain loop: 0.8 to 1.6).

```sh
go test -run '^$' -bench . -cpu 1 ./internal/learning/update ./internal/learning/aggregate
```

## Squared norms

| Variant | GB/s | Gain by itself |
| --- | --- | --- |
| One multiplication per byte (one run) | 1.2 | |
| Word-parallel: four magnitudes times the same four reversed | 2.6 to 3.0 | 2.1x |
| **1 KiB table of squares, unrolled 8 times** | 3.5 to 4.3 | 1.5x over word-parallel |
| 128 KiB table of byte pairs, unrolled 8 times | 4.5 to 5.1 | 1.2x over the small table |

The word-parallel kernel was expected to win. It needs about 33 instructions for 8 bytes, because
of the absolute value and reloaded 64-bit masks, and a second path for -128. The pair table was not
chosen: it does not fit in an L1 cache, and in a store the kernel alternates with TLS and SHA-256.
That interference was not measured.

## Sums

[Streaming](streaming.md) later kept these lanes only for one batch of blobs, because they made the cost of a blob grow faster than the model.

A chunk's recent additions are kept in 16-bit lanes of 64-bit words. Bytes are biased by 128, so one
multiplication handles four values and an addition touches 4 MB instead of 8 MB. The lanes are moved
to the int32 totals before the sum of multipliers exceeds 257. At full size multipliers are 1 or 2,
so that happens once in more than 100 blobs. The cost is 12 MB for a sum instead of 8 MB.

| Change | Before, GB/s | After, GB/s | Gain by itself |
| --- | --- | --- | --- |
| 16-bit lanes instead of one int32 per byte (one run) | 1.1 | 2.7 | 2.6x |
| Unrolling 4 times (kernel alone, 21 sums) | 3.9 to 4.8 | 5.8 to 6.1 | 1.4x |
| Cache blocking of 16 blobs, 8 KiB at a time | 6.1 to 6.3 | 2.3 to 3.0 | 0.45x, removed |
| The same, 64 KiB at a time | 6.1 to 6.3 | 2.8 to 3.5 | 0.5x, removed |
| The same, 8 KiB, with 8 processes at once | 37 to 38 | 18 to 22 | 0.5x, removed |

Cache blocking was the wrong guess. The likely cause is that short reads from 16 blobs restart the
hardware prefetcher, which already hides the latency of two sequential streams. Commit df45695 has
the blocked version and the word-parallel norm.

Norms and sums together now cost about 6 core-seconds a round, less than the 9 of SHA-256.

## Page faults of a new sum

An addition reads before it writes. On a new page the kernel therefore mapped the zero page, replaced
it and interrupted every core of the process: 3 core-seconds in the profile of a first round. Most
running sums also never write their 8 MB of totals. Each array is now allocated and cleared at its first
write. In three alternating full-size runs on an idle machine, the third store had the total 98 to
133 ms after the cutoff instead of 150 to 173 ms.

## SIMD

With `simd/archsimd`, an AVX2 norm of five lines gave the same integers at 4.8 to 6.4 GB/s, against 0.8
to 2.0 for the table beside it on an oversubscribed machine. That would save about 3 of a round's 130
core-seconds. It was not kept: in Go 1.26 the package exists only with `GOEXPERIMENT=simd`, only for
amd64 and outside the compatibility promise, so `go install` would never run that code. A vector sum was
not built.

## Publication path

| Step | Time | Note |
| --- | --- | --- |
| Encode a sum | 5.3 ms | 2.9 MB for 64 blobs, instead of 8 MB; its hash covers the smaller form |
| Decode a sum | 3.0 ms | |
| Merge two sums | 1.9 ms | |
| Next model | 21 ms | SHA-256 of 18 MB 11 ms, optimizer 4.5 ms, 8-bit copy 3.3 ms, copying 2 ms |
| Encode an update, on a unit | 12 ms | |

The optimizer works on the bytes of the files, so nothing is parsed or serialized. Hashing is half
of its time and is the floor on one core, so it was not tuned further.

## Determinism

The pinned hashes of 600 rounds, which end with subnormal velocities, are equal on amd64 v1 and v3,
386, and under QEMU on arm64 and 32-bit arm. A NumPy implementation of `docs/model-formats.md` gave
the same three hashes in 50 of 50 rounds. One trap: `127 * f32(max_float / 127)` is infinite, so the
scale of the 8-bit copy has an upper limit.

## Lanes between batches

[Streaming](streaming.md) widened the lanes after each batch and copied each blob, which made `int8` 1.6 times and `2bit` 2.3 times
slower. Its reason for dropping the lanes was the cost of `1bit/8` at 64 million parameters. That came from their layout: a blob
touched 256 bytes of every 2 KiB. Each slice now has consecutive lanes of its own, one kernel family serves all widths, and
the int32 totals exist only after a lane would overflow.

The first version had no batch. It was as fast at 2 million parameters, and took 16 ms against 4.9 at 64 million on a busy
machine, because each blob moved 16 MB of lanes through memory. Batches of a byte per parameter stayed, by slice, and an
`int8` blob is a batch by itself and is not copied.

Three alternating runs on an idle AMD EPYC, one core, ms per blob in a sum of 400 (`go test -bench Sum -cpu 1 ./internal/learning/aggregate`):

| Encoding, parameters | Before | After | Before streaming, earlier run |
| --- | --- | --- | --- |
| `int8`, 2 million | 0.74, 0.78, 0.82 | 0.43, 0.39, 0.42 | 0.43 to 0.50 |
| `2bit`, 2 million | 0.78, 0.79, 0.84 | 0.41, 0.41, 0.40 | 0.35 to 0.37 |
| `1bit`, 2 million | 0.44, 0.44, 0.56 | 0.35, 0.38, 0.58 | 0.41 to 0.43 |
| `1bit/8`, 2 million | 0.082, 0.073, 0.084 | 0.074, 0.075, 0.131 | 0.10 to 0.19 |
| `1bit/8`, 64 million | 3.26, 3.36, 3.47 | 2.43, 2.45, 2.68 | 10.2 to 11.2 |

`int8` runs at 4.8 GB/s, where instructions bind and not memory: eight values take about ten. That saves 2.5 core-seconds of a Reference round.
A store also hashes each blob again when it reads it for a sum, which costs three times the addition. Carry-save adders
and tables of subset sums were counted and not built: with multipliers of three set bits, neither needs fewer instructions.

A sum now takes three bytes per parameter instead of five. `fedledger audit --round` of 144 updates at 205 million parameters, from one
mirror, peaked at 1.56 to 1.57 GB before and at 0.99 to 1.01 GB after, in three alternating runs. From stores, the pieces of its downloads
add to that, which was not measured.
