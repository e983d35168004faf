# K123: a damaged `MANIFEST` dropped one block unnoticed

**Found by** a model tester of the core, by flipping a bit in the last record of `MANIFEST` after two restarts that were one block apart. The daemon either never started again,
or reported itself healthy and denied the saved update of that block. Release 0.3.0 does the same.

**Cause.** The check at the start looked only at headers, and each start writes the last header again. So the headers stayed consecutive without the table of that block.
A block that was missing below the size always counted as not fetched yet, even without a gap.

**Fix.** The check also requires the log hash of each block, which only its own batch writes. A read of a block that is missing outside the gap starts a rebuild, which also heals
a database that 0.3.0 left in this state.

**Tests.** `TestLostTableOfOneBlockStartsARebuild` and `TestReadOfABlockThatIsMissingOutsideTheGapIsDamage` fail without the fix.

**Cost.** One more seek for each of at most 16,384 blocks at a start.
