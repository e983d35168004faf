# K216: an export of only skipped round numbers had no model

**Found** by a model tester of archives. `model get --round R --store DIR` exited with 3, although the depots served that model.

**Cause.** Model files were written only for rounds with content, and the round that produced this one was not selected.

**Fix.** An archive also gets the model of each skipped range, unless that has expired.

**Test.** `TestModelGetReadsSkippedRoundsOfAnExport`.

**Cost.** One model file for such a range. Archives of 0.3.0 lack it, so an audit does not require it; `model get` verifies its hash.
