# X16: the `client` package returns some unverified data

**Found by** a model reviewer of the promises. Its comment said that it verifies everything. Statuses, streams and the counts of ready units have no proof.

**Cause and fix.** Those are claims of depots, or bytes that the caller verifies. The comment now lists all three.

**Test.** None, because only text changed. No cost.
