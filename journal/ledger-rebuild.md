# Damage and snapshots

## Problem

One flipped bit in an old Pebble table went unnoticed until a peer asked for the block. Pebble's default corruption listener then ended the process, again at every start. Rebuilding one depot could so stop two others. The remedy, an empty database, replayed the ledger from the genesis, an estimated 3 to 15 hours per year.

## Options for damage

These were compared by reasoning; only the last was built.

| Option | Objection |
| --- | --- |
| Rename the directory and restart at height 0 | The daemon goes backward and is a fault until it has caught up. If every depot has one bad bit, nobody serves anything. |
| Overwrite the damaged keys | The table stays until a compaction rewrites it, and that compaction must read it. Objects and updates have random keys, so a key range does not tell which blocks to fetch. |
| Build a complete database beside the running one | It keeps writing to the damaged one for hours. If the table blocks compactions, writes stall at 24 level-0 sublevels. |
| **Copy the current round to a new database, exchange the two, and fill in the history** | The store answers `not_yet_available` for older data meanwhile, and the disk holds the ledger twice. |

The last is also what a wiped daemon needs, so both share one mechanism: a database with one *gap*. A block is lost only if it is unreadable in all fourteen databases, because the daemon that is stuck lowest gets its block from one that has passed it. A test damages six validators at once and wipes the seventh; the six never leave the voting mode.

## Snapshots need no new route

A snapshot is the block that opens the current round, the objects that `chain.Restore` loads, the transitions, and the log hashes left of the block. The last are the left siblings of its inclusion proof. So the light client verifies all of it through the public API, also from a mirror.

A skip creates a new engine with a new nonce. The restart rule sees only a ledger that ends at some committed height, which block sync also produces. A stale snapshot therefore selects no quorum.

The search runs beside normal sync, not before the start. Before the start, the seven depots of a new network would wait for each other.

The history is replayed forward, because objects and summaries exist only as results of execution. The daemon's own writing goroutine applies the batches, so the database keeps one writer. [background-traffic.md](background-traffic.md) covers its rate and the choice of sources.

## What went wrong

- A test that flips bits in every file of the database found that Pebble takes a damaged `MANIFEST` for an interrupted write. It opened a database of one block and reported nothing. `Open` now checks the records first, and after an invalid one reads all header keys in read-only mode. Damage to the very last record of the `MANIFEST` or the log can still pass as an interrupted write; the lost last blocks then come from peers.
- The snapshot's block lacks the objects that `chain.Restore` does not load. It is now replayed last, which also proves that the history joins the snapshot.
- In version 1 the state counts void rounds toward the retention, and stores correct that from old summaries. A store with a gap would have used the state's value and deleted retained blobs. It now expires nothing until it has those summaries.
- The generated history has no blobs. The stores then requested each missing blob from each other without pause, because a failed request also reports the blob as damaged at the asked holder. A store now ignores reports of a blob for a minute after a failed fetch.

## Missing and truncated files

Pebble reports a missing `MANIFEST`, a short table or a bad `OPTIONS` file with plain errors, which ended the daemon. Without its marker file it starts a new database and deletes the tables. A list of error texts would break with each release of Pebble, so `Open` first opens the files read-only. There, every failure is damage unless it carries an `errno` other than `EIO`, `EBADMSG` and `ENOENT`. A test injects `EMFILE`, `ENOMEM` and `ENOSPC` at each such operation.

A `MANIFEST` that is cut at a record boundary opens without an error. It leaves a hole below the blocks of the write-ahead log, so the last 16,384 header keys must be consecutive. Each start rewrites the last header, because a new log would otherwise be empty. A log that has lost its end still passes as an interrupted write: what remains is a valid prefix, nothing readable is deleted, and peers supply the rest.

## Snapshots without the light client

The loader gave roster addresses to the light client as mirror URLs, which a user chooses and which therefore may redirect. One address that the chain accepts and no URL parser does, `[:]:1`, failed the whole client. The loader now verifies heads itself, with the requests that fetch its other data. Every other use of a roster address already failed only the request to that depot.
