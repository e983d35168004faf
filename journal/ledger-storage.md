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

Shared 32-core AMD EPYC machine under other load, warm page cache.

Growth after compaction (`go test ./internal/ledgerdb -bench RoundGrowth`), with one tensor group,
one holder set and random bytes as signatures:

| Updates | Blocks | Growth per round |
| --- | --- | --- |
| 1,400 | 80 (a burst) | 0.99 MB |
| 1,400 | 830 (random arrivals over 300 s) | 1.43 MB |
| 2,000 | 975 | 1.92 MB |

Length (`-bench LongLedger -block-count N`; rounds of 1,000 mostly empty blocks), two runs each:

| Operation | 10,000 blocks | 10,000,000 blocks (5.2 GB) |
| --- | --- | --- |
| Open and rebuild the chain | 16 ms | 118 ms |
| Head | 39, 40 us | 54, 63 us |
| Consistency proof from a random size | 53, 57 us | 301, 530 us |
| Receipt at a random height | 59, 65 us | 691, 759 us |

The restart row is the second run. The first also timed `Close`, which waits for compactions, and
gave 6 and 283 ms.

A ledger 1,000 times longer is therefore 1.5 to 13 times slower, not constant. Restart checks the
size of each table file, and reloads a replay window that the short ledger has not yet filled. Random
proofs miss the 24 MB cache, which holds the short ledger whole.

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
