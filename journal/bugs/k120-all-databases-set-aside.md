# K120: the chain stalls if every daemon sets its database aside at once

**Found by** a model developer, by reading, beside [K50](k50-lost-log-tail-resets-ledger.md). With the same file missing at every daemon, all started at height 0
and stayed there, although their `ledger.damaged-N` held every block.

**Causes.** A damaged copy was read only below a head that some store served. And Pebble read it, which opens no directory with a missing `MANIFEST` or marker, or with
a log that is provably corrupt. Those are most of the reasons for setting a database aside.

**Fix.** A daemon that is behind and finds no snapshot appends the blocks of its own copies, each verified by its commit certificate. A store passes them through its
mirror, so retention and a full disk are handled as for any feed. The copies are read file by file, without Pebble's recovery: blocks and objects never change, so no order
between the files is needed. A damaged log is entered again at its next block of 32 KiB. Peers fill the holes that remain.

**Tests.** `TestAllDatabasesAreSetAsideAtOnce` and `TestStoreRegainsTheBlocksOfItsDamagedCopyWithoutAnyOtherDaemon` fail without the fix.
`TestDamagedCopyYieldsTheBlocksOfItsOtherFiles` and `TestDamagedCopyContinuesAfterAFlippedBit` cover the reader.

**Cost.** The first read of a copy opens each of its tables once. If no store has a head, the whole history is replayed before rounds resume. Neither was timed on a long ledger.

A block that no file of any daemon holds is lost, as when all 14 logs are deleted with blocks in them. The vote logs then keep the validators from committing another in its place.
