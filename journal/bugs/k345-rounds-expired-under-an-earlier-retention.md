# K345: exports and samples failed after a network of version 1 raised its retention

**Found** by a model tester of the operator's tools, also in 0.3.0. An export of the whole ledger exited with 3 ("head advanced") in 13 of 15 runs, and `audit --sample` with 4 in all 15.

**Cause.** Stores keep some rounds of versions 1 and 2 for longer than the state says, so an audit requests those that the current retention would cover. After a raise, these include rounds that were deleted long ago.
A sample drew them. An export asked for their base models as files that never expire, so the stores' answer `expired` made the client sync, and its head moved.

**Fix.** The base model of a round whose blobs the head has expired counts as expired without a sync. A sample without a range draws only rounds that the state retains, unless none of those has an update.

**Test.** `TestExportKeepsItsHeadBesideModelsThatExpiredUnderAnEarlierRetention` and `TestSampleOmitsRoundsThatExpiredUnderAnEarlierRetention`.

**Cost.** Such a sample omits old rounds that the stores still keep. A range selects them.
