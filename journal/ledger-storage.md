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

The figures for growth and length are in [docs/performance.md](../docs/performance.md#ledger-length-and-growth).
Growth was measured with one tensor group, one holder set and random bytes as signatures. A first
measurement of restart also timed `Close`, which waits for compactions, and gave 6 ms at 10,000
blocks and 283 ms at 10,000,000.

## What failed

- Larger tables (16 to 64 MB instead of Pebble's 2 MB and up) cut 597 files to 33 at 2 million
  blocks, but wrote 7.0 GB instead of 3.6 GB, took 85 s instead of 36 s to load, and gave no clear
  gain in proofs (241 against 200 us, and 275 against 380 us). Not kept.
- Pebble shows a batch to readers before its fsync ends. A store could have served a block that a
  power loss then removed, so every read of a block is bounded by a size that advances only after the
  sync.
- Pebble treats a failed sync as fatal inside `Apply`. `ApplyNoSyncWait` with `SyncWait` returns the
  error instead, and the database then refuses all later writes. Other failures that Pebble considers
  fatal, such as a corrupt table, still end the process.
