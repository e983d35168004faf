# Streaming by parameter range

## Problem

Every step held whole models in memory. At 47.7 million parameters a store peaked at 5.1 GB and publication
took 10 s. At 64 million, an audit of one round needed 4.4 GB and a unit 0.8 GB without its trainer. Four
causes stood out:

- Each blob swept the whole sum. That was fast while the sum fitted into a cache, and cost 101 times as much
  for a model of 34 times the size. The running sums were then still catching up at the deadline.
- The next model was computed on one core and could not be cancelled, so an outdated speculation ran beside
  the real computation, each with two whole versions.
- A store cached up to nine whole copies, and each patch encoder held one more.
- A unit held the decoded copy, the file for the trainer, the trainer's file, the trained model and the delta.

No rule relates elements of different chunks or blocks, so any division into ranges gives the same bits.

## Design

**Tiles.** A tile is up to 65,536 elements of one tensor or group. `aggregate` stays free of goroutines: it
hands a `Scheduler` a parallel stage, which reads, computes and writes a tile, and ordered stages, one for each
SHA-256. The five hashes of a version thereby run side by side. The model file starts with its I64 tensors and
the copy does not, so those tiles are computed twice, and no file is ever hashed out of order.

**Sums.** Three representations were weighed for a running sum, by counting and not by building all three:

| Option | Memory, bytes per parameter | Why not |
| --- | --- | --- |
| Only the encoding, with blobs read by range from their packs | 2 | A blob would be verified in one read and added from another, while a deletion can punch a hole into it |
| Only the encoding, with batches in memory | 4 | Decoding and encoding costs 3 ns per element, for every two `int8` blobs |
| **int32 totals from the first full batch on, beside encoded parts** | 1 to 6 | Chosen |

A batch has one byte per parameter, which is 57 blobs of `1bit/8` at any model size, so the pass over the totals
has a constant share in each blob. A total of encoded sums, and a late update, need no totals at all.

**Small holder sets.** The plan was to exchange only the sums of the 14 largest sets. With `int8` and 21 equal sets,
each depot would then have fetched 266 MB of blobs in place of 6 MB of sums. The rule is by size instead: a set whose
blobs are smaller than a sum has none. A store of release 0.4 already fetched such blobs, after waiting for signatures.
Beside newer stores it gives up that wait after 3 s, or downloads the total. The first version kept the local blobs of
those sets in memory too, and with 16 sets the stores peaked at 1.0 to 1.5 GB.

**Drafts.** A store writes a model to `models/drafts`, and renames each file after its fsync. The computation
belongs to the round: a further included update cancels it, and a cutoff with the same updates continues it.
A new computation does not wait for the fsync of an outdated one, unless it lacks the disk space.

**Copies.** A dithered copy is derived as it is read. Its trailer has a CRC-32 of the whole file, and downloads start
with that trailer, so a store computes it once per target. A patch is encoded from the start of the file, which
yields the base's checksum without a further pass.

**Units.** With a trainer command, a model is lazy: each range comes from the copy in memory or from a file. The
encoder reads the delta twice, for the norm and for the codes. The built-in trainer and programs on the public API
still get loaded models.

**Disk space.** A store refuses updates unless the reserve and one model version are free. Five stores with 560 MiB
free and a model of 343 MiB saved their updates and stalled the round for 42 s, until the disks had space again. They now
answer `disk_full`, and the round is void at its deadline.

## Same bits

A program built from release 0.4.0 and from this code printed the same hashes for 24 random schemas over two rounds:
all files, dithered copies, update blobs and patches. It did so on arm64 and arm under QEMU too, where the golden data
and the tests against whole-file references also pass.

## Measurements

Old and new code ran alternately, three times each, on an otherwise idle AMD EPYC with 32 cores.

One round of 47.7 million parameters: 1,000 of 2,500 units, `1bit/8`, steady copies, two depots stopped, depot links shaped to
1,000 Mbit/s, and an unshaped reader. This is half the Large sample, with far fewer distinct patches.

| Measure | Before | After |
| --- | --- | --- |
| Publication, s | 18.4, 3.2, 3.3 | 1.2, 3.0, 2.0 |
| Largest store's peak, GB | 3.00, 1.96, 1.95 | 0.58, 0.56, 0.56 |
| Depot CPU, core-seconds | 369, 222, 211 | 165, 170, 165 |
| Audit, s | 10.4, 8.3, 7.6 | 5.3, 5.1, 5.4 |

The host took CPU time from the first old run. At the default size, with seven healthy depots, the worst round took 2.1 to 3.0 s before
and 2.0 to 3.0 s after, and publication 0.12 to 0.33 s and 0.07 to 0.28 s. The changes were not timed one by one, except for the sums:

| One core, ms per blob in a sum of 400 | Before | After |
| --- | --- | --- |
| `1bit/8`, 64 million parameters | 10.2 to 11.2 | 3.28 to 3.35 |
| `1bit/8`, 2 million | 0.10 to 0.19 | 0.09 to 0.13 |
| `1bit`, 2 million | 0.41 to 0.43 | 0.40 to 0.42 |
| `2bit`, 2 million | 0.35 to 0.37 | 0.79 to 0.82 |
| `int8`, 2 million | 0.43 to 0.50 | 0.71 to 0.74 |

A blob of 32 times the size now costs 35 times as much. That is 3.3 ms for 1.1 MB, nearly four times its SHA-256. `2bit` and
`int8` became slower on one core, by about 0.6 and 0.4 core-seconds per store and round: the old sum kept its 16-bit lanes
between blobs, and the new one widens them after each batch and copies each blob. A batch now runs on all cores.

Peak resident memory in single runs, on four shared cores:

| Process | 47.7 million parameters | 205 million |
| --- | --- | --- |
| Store, one holder set | 0.52 GB, 907 updates | 1.5 to 2.0 GB, 144 updates |
| `audit --round` | 0.94 GB | 2.65 GB |
| The same with a memory limit that follows the live heap | 0.81 GB | Not measured |
| `model get` | 0.14 to 0.15 GB | 0.12 GB |
| Unit of a devnet without its trainer, six rounds and an installation | 0.08 GB | Not measured |

At 205 million, the disk of the one machine was the first limit: five stores held 61 GB after two rounds of 144 updates.

Stores of release 0.4.0 and 2, 3 or 4 new ones, five in all, completed rounds with one small holder set, and the old auditor accepted them.

## Roofline and what remains

One core of a shared Xeon at 2.3 GHz, 47.7 million parameters, `go test -bench Publication ./internal/learning/aggregate`:

| Step | Time on one core | Limit |
| --- | --- | --- |
| SHA-256 of the model file | 149 ms | Sequential, so the limit of the next model on any number of cores |
| Decode and encode a sum | 147 ms | Divides among cores |
| Next model, without writing | 1,202 ms | 410 ms of it are five hashes of 526 MB. On 8 cores, the hash of the model binds. |

The reader's link then needs 1.5 s for the model file at 1,000 Mbit/s, ten times the hash. The inverse rotation, 40% of
the next model, could transform two 32-bit halves per word. That would save at most 0.25 core-seconds a round, and was not built.

The bit kernel counts in byte lanes, with one multiplication for eight codes. Its first version kept eight counters,
which the compiler spilled, and added each slice straight to the totals, which took 29% of the time.
Now it has four counters and works in a copy of the tile. On the shared machine, neither change was measurable above the noise.

- Patches are the largest part of a store's CPU time, because every store encodes every patch. Their cache takes up to
  512 MiB, and the hash of each base is checked again after a minute.
- Encoded sums take about a byte per parameter for each holder set that is not small. See [sum-memory.md](sum-memory.md).
- An exact or pinned model is downloaded into memory, and so is the input of `genesis create` and `replace-model`.
