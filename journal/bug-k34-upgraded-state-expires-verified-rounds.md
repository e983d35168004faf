# K34: after the upgrade, an audit with a state and a start failed at every run

**Found** by a model tester of the fix of the audit levels. `audit --state S --first-round 1` exited with 4 for rounds that 0.3.0 had verified and that had since expired.

**Cause.** The progress of 0.3.0 counts without the model files, so those rounds were selected again.

**Fix.** A round whose blobs were verified and whose model was recomputed is complete once it has expired, because no source has to serve its model files any more.

**Test.** `TestEarlierProgressFileCountsWithoutItsModelFiles`.

**Cost.** None.
