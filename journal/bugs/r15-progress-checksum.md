# R15: a changed digit in the audit progress skipped rounds

**Found** as a lead by a model reviewer of the code. A test confirmed it: after `"end":2` became `"end":3`, round 3 passed without an audit.

**Cause.** `audit-progress.json` had no checksum.

**Fix.** It has one, and no index may exceed the stored checkpoint. A damaged file fails the audit with a message that says how to start again.

**Test.** `TestChangedProgressFileIsRefused`.

**Cost.** None.
