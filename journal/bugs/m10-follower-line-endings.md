# M10: the follower missed a row with CR or a quoted line break

**Found by** a model tester of the connectors.

**Symptom.** With CR line endings, the newest row was read only with the next one. A row that was read between the lines of a quoted field was skipped for good.

**Cause.** A CR at the end was held back because an LF might follow. An open quote at the end of a growing file counted as torn.

**Fix.** A CR ends the line, and the rest of its ending is skipped when it arrives. An open quote waits, unless a whole row follows it.

**Test.** `TestFollowerReadsEachRowOnceItIsComplete` appends one byte at a time.

**Cost.** None.
