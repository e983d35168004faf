# K34: after the upgrade, an audit with a state and a start failed at every run

**Found** by a model tester of the fix of the audit levels. `audit --state S --first-round 1` exited with 4 for rounds that 0.3.0 had verified and that had since expired.

**Cause.** The progress of 0.3.0 counts without the model files, so those rounds were selected again.

**Fix.** A round that 0.3.0 verified keeps that verdict once it has expired. Its blobs and its recomputed model were checked at either level, and no source has to serve its model files any more.

**Test.** `TestEarlierProgressFileCountsWithoutItsModelFiles`.

**Cost.** None.
