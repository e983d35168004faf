# KX8: a unit can sign an old blob again

**Found** by a model reviewer, who compared the fourth guarantee with the rule `replayed_content`.

**What holds.** A signed update is never accepted twice, at any age, because its signature covers the round, and a unit has one update per round. `TestSignedUpdateIsNeverAcceptedTwice` offers it again in each protocol version: in its own round, after the replay window, after void and skipped rounds, and after a rollback to its base model. So nobody can replay the update of another unit under that unit's key.

**Cause.** A compromised unit can put old content into a new envelope. The rule compares exact hashes within `replay_window`, so an older blob, or one with a changed byte, is included.

**Why it stays open.** A longer window costs memory in every verifier, and one changed byte evades [any length](../million-units.md#the-replay-index). A rule on similarity fails too: nearly empty stops submit [nearly equal updates](../suspects.md#similarity-and-dominance), and the attacker can add noise up to any threshold. The holder of a unit key can sign any vector within the bound, so an old blob gives it no influence that it lacks. [Version 4](../version-4-rules.md) therefore adds neither rule. Binding a blob to its round, by a mask or a tag, fails too: blobs are public, so the unit can decode an old one and bind it again.

**Test.** `TestNewlySignedCopyOfAnOldBlobIsExcluded` is expected to fail.
