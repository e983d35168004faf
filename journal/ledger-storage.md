# Ledger storage

## Problem

Validators and stores keep every block forever: up to 1,200 a round, about 100 million a year. A
block, its indexes and a validator's votes must become durable together, in one fsync. Restart and
proofs must not replay or scan the ledger, and a full round may add at most 2 MB.

## Options

| Option | Assessment |
| --- | --- |
| Append-only files with our own indexes | Smallest and fastest, but several files need several fsyncs or our own recovery code. Not built. |
| bbolt | Two fsyncs per transaction, and a memory map that does not fit 32-bit ARM. Not built. |
| Pebble | One fsync per batch, compression, and a filesystem interface whose test version drops unsynced data. Chosen, for both daemons. |

Headers are stored apart from the rest of their block, so that proofs and entry bundles never read
entries. The update index is keyed by unit and then round: one key serves both the receipt and a
unit's history.

## Measurements

The figures for growth and length are in [figures-before-0.3.md](figures-before-0.3.md#ledger-length-and-growth).
Growth was measured with one tensor group, one holder set and random bytes as signatures. A first
measurement of restart also timed `Close`, which waits for compactions, and gave 6 ms at 10,000
blocks and 283 ms at 10,000,000.

## What grew with the length

The first benchmark gave 16 against 118 ms for a restart at 10,000 and 10,000,000 blocks, and factors
of 6 to 13 for proofs. It compared a replay window of 10 rounds with a full one, and a cached ledger
with random reads. It now fills the window at every length, and adds recent proofs and a real sync.
Sync did not grow. Two things did:

- Opening costs time per table, and 10,000,000 blocks had 3,310 tables, over a third of them below 256 KB.
- In the order of `tlog.StoredHashIndex`, each upper level of a proof lies in another table block.

| Change | Its own gain | Cost |
| --- | --- | --- |
| Tables of 4 to 32 MB, a base level of 8 MB, memtables of 1 MB | 196 tables instead of 3,310 | Loading 600,000 blocks writes 1.9 GB instead of 1.2 GB, in 31 s of CPU instead of 21 s |
| Log hashes in tiers of five levels | Random consistency proof 63-69 us instead of 100-121 us | New keys |
| A cache of 4,096 log hashes | Head 16-19 us instead of 31-37 us; recent receipt 41-45 us instead of 84-90 us | |
| One iterator per proof | Not measured alone | |

The times are three runs at 1,000,000 blocks on a loaded machine. Block caches of 3, 4, 8 and 24 MB
differed by less than the noise at 600,000 blocks, which was a factor of two to three. Restart at
10,000,000 blocks took 19 to 84 ms over all sets of runs, depending on the load, and 44 to 117 ms before.

Growth is reduced, not removed. A proof has log n hashes, and a random one misses the cache. Pebble
still lists and checks one table per 26 MB at a restart. The replay window is a larger cost, but a
constant one: 288 manifests of 14,000 updates took 5 s to load with the codec that
[ledger-state.md](ledger-state.md) rejects. The times above also predate its removal.
Measured again without it, the step from 1,000,000 to 10,000,000 blocks still costs a restart 7 ms and a
random receipt 0.1 ms, which does not justify larger tables or caches.

## What failed

- Larger tables (16 to 64 MB instead of Pebble's 2 MB and up) cut 597 files to 33 at 2 million
  blocks, but wrote 7.0 GB instead of 3.6 GB, took 85 s instead of 36 s to load, and gave no clear
  gain in proofs (241 against 200 us, and 275 against 380 us). Not kept then; the gain is in restart.
- Memtables of 1 MB with a base level of 16 MB and Pebble's other defaults wrote 2.2 GB for 600,000
  blocks. A base level of 4 MB wrote as much.
- Pebble shows a batch to readers before its fsync ends. A store could have served a block that a
  power loss then removed, so every read of a block is bounded by a size that advances only after the
  sync.
- Pebble treats a failed sync as fatal inside `Apply`. `ApplyNoSyncWait` with `SyncWait` returns the
  error instead, and the database then refuses all later writes. Other failures that Pebble considers
  fatal, such as a corrupt table, still end the process.
