# Packs with group commit

## Problem

Each blob above 4 KB had its own file: a create, an fsync, a rename and a directory fsync. At 1,000 Mbit/s of compact updates
that was 3,900 disk requests a second. An overloaded disk also synced the uploads of rounds that had closed, and each reader held
a descriptor. The targets were 450 requests a second, and 1.3 times the duration of plain durable writes.

## What starts a batch

`BenchmarkPut` on an idle 32-core virtual machine with ext4, three alternating runs. The first two columns are at 125 MB/s.

| Variant | Requests/s, 254 KB | Requests/s, 2 MB | Highest MB/s, 254 KB | Highest MB/s, 2 MB |
| --- | --- | --- | --- | --- |
| One synced file per blob (six runs) | 4,298-4,318 | 536-540 | 425-818 | 1,764-2,374 |
| Packs, a batch when the previous fsync ends | 1,926-1,930 | 252-261 | 990-1,337 | 1,583-1,790 |
| **The same, at least 20 ms apart unless 4 MB wait** | 210-212 | 222-227 | 964-1,065 | 1,533-1,728 |

Clocking by the fsync alone misses the target. This disk syncs faster than blobs arrive, so each batch is one blob and costs four
requests. The interval runs from the start of the previous batch, so a blob on an idle disk does not wait, and a slow disk clocks
itself. For 2 MB blobs, packs took 1.17 to 1.27 times as long as files in the same run: one goroutine copies and then syncs,
while 64 files overlap both. O_DIRECT was not tried, because the sums read each blob back from the page cache.

## What ends a batch

A batch that takes the whole queue cannot be cancelled: 48 MB at 1.5 MB/s outlast a short round. A fixed size instead collapses on
a disk with a high latency. The next batch is therefore sized to last eight times the latency of the disk, plus 100 ms. The
latency is extrapolated from the last batch and the last single blob.

The first version took the whole duration of a single blob for the latency. At 1.5 MB/s that gave batches of 1.5 s, which only
delayed attestations. Saved updates in `overload/disk.toml`, on a busy machine:

| Variant | 80 units | 160 | 320 | 800 | 800 again |
| --- | --- | --- | --- | --- | --- |
| Eight times a single blob | 54 | 38 | 43 | 24 | 21 |
| **Eight times the latency, and no prepared model beside uploads** | 62, 57 | 47, 51 | 56, 45 | 43, 44 | 16, 11 |
| That, with one order of the queue at all stores | 60, 62 | 47, 45 | 41, 44 | 45, 44 | 10, 7 |

The common order should have made the depots finish the same blobs, but the queue holds only three, so it was dropped.
Pausing compaction after an overload did not change these figures either; it stays because compaction can only cost then.
In a round that saved 13 updates, every disk had written 47 to 49 blobs without a pause, which is its capacity. The replicas
were of different blobs, so that loss arises before the disk.

## Layout

- **Records of one size.** All blobs of a round are equally long, so a damaged header cannot hide the next record. It is the
  record of the old packs for small blobs, so one parser reads both.
- **Only its creator appends to a pack, and not after an error.** Linux marks the pages of a failed fsync as clean, so a later
  success proves nothing. A restarted store writes a blob again before it attests it.
- **An index file per round, as a cache.** Reading 2,000 headers would cost 2,000 seeks for each check of an old round. A separate
  index with every batch would double the fsyncs, so it is written when a pack is full and at the cutoff. A crash leaves up to three packs to
  scan. The scan verifies hashes, because a torn copy must not shadow an intact one.
- **Compaction is another append.** The old pack is removed when none of its records is in use. Moving the last record into a gap
  would copy less, but changes bytes under open readers. Punching holes depends on the filesystem. Compaction runs with
  scrubbing and after a handover, never at the cutoff: on an overloaded disk, it would follow every round.
- **Old files stay.** A lookup that misses the index tries the old name. A migration would have rewritten terabytes.

## Large blobs

Reference rounds on tmpfs were [slower than in 0.2.0](release-0.3-targets.md#large-blobs-on-saturated-cores). Three things contributed:

- A frame buffer had 32 KiB and a chaining value, which the allocator rounds to 40 KiB. The budget of 96 MiB took 120.
- Each blob was joined in another pooled buffer, for two batches at a time.
- One goroutine wrote all packs, with 14 to 21% of the store's CPU time. That alone limits a store to five to seven cores.

Segments now go from their buffers of 32 KiB to the pack. Core-seconds for writing 1 GB of them, three runs on 8 AMD vCPUs:

| Writes | tmpfs | ext4 |
| --- | --- | --- |
| One per segment | 0.64-0.75 | 0.78-0.94 |
| **Through one buffer of 256 KiB** | 0.49-0.60 | 0.39-0.46 |
| That, at aligned offsets | 0.51-0.58 | 0.30-0.32 |

I expected `pwritev` to win. On an Intel machine it took 2.7 to 2.9 core-seconds on ext4 against 1.0 to 1.1 for the buffer, and gained nothing on tmpfs.
Alignment would need a buffered writer of our own, for 1.4 core-seconds of a reference round. Reserved extents were not built: slow units would leave holes in the packs.

A batch of at least 6 MiB is also divided among up to three packs, unless the previous batch was slow. `BenchmarkPut` with the buffer and
the division, before that exception was added, in MB/s. Three alternating runs on 16 shared Intel vCPUs:

| Blobs | tmpfs before | After | ext4 before | After |
| --- | --- | --- | --- | --- |
| 2 MB | 1,469; 1,784; 1,561 | 2,625; 3,126; 3,329 | 402; 605; 479 | 1,160; 1,032; 1,066 |
| 254 KB | 1,695; 1,452; 1,912 | 1,542; 1,447; 1,634 | 649; 794; 776 | 1,012; 941; 927 |

At 125 MB/s the disk had 238 and 241 requests a second for the two sizes, against 220 and 224. Another pair of runs, whose counter other users of the disk share, had 247 and 919 against 341 and 1,275.

Whole rounds gain little on 8 AMD vCPUs, where five writers cannot be the limit. Five rounds of 420 reference updates with two dead depots and
`memory_limit_mib = 170`, three alternating runs:

| Measure | Before | After |
| --- | --- | --- |
| Median transfer time, s | 4.43; 5.03; 5.16 | 4.11; 4.75; 4.51 |
| Worst transfer time, s | 6.04; 5.42; 5.73 | 5.96; 5.77; 6.04 |
| Core-seconds of the stores | 196; 206; 207 | 190; 199; 198 |
| Peak of a store, MiB | 298; 379; 317 | 256; 247; 275 |

The segment buffers alone cut garbage collection from 14.9 to 8.4 core-seconds in one profiled pair. In one full-size run on 16 Intel vCPUs it was 6% of the
stores' time, against 13% on 32 before. Copying stayed at 8%, because the write buffer replaces the joined blob.

## Descriptors

An LRU cache of descriptors keeps deleted files allocated, and misses a replaced file. Readers instead share a descriptor while
they are open, for at most 64 files; further ones open the file for each read. With 2,400 stalled model downloads at each store and
a limit of 4,096 descriptors, every round was published and no log reported corruption. The limit on anonymous connections was also in place.

## Found on the way

A test that expected one download for one damaged record saw zero or two: a check, a report and scrubbing each fetched a lost blob.
They now share the download.
