# K105: version 4 could release a model that every store had deleted

**Found by** a model tester of [the fix of V13](v13-corrected-rollback-release.md), which caused it.

**Symptom.** One round had `force-release 6`, `rollback 4`, a short `retention` and `rollback 11`. It released round 6, whose files were gone.

**Cause.** Stores kept only the release that was scheduled at the moment. The second rollback restored the forced one that the first had displaced.

**Fix.** Stores also keep the round's last `force-release` until the round ends.

**Test.** `TestForcedReleaseThatARollbackCanRestoreIsKept`. **Cost.** One more model for the rest of such a round.
