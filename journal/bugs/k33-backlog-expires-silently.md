# K33: rounds expired unchecked after a failed first audit, and the next one passed

**Found** by a model tester of the fix for expiry during an audit. 0.3.0 exited with 4.

**Cause.** That fix exempted every round from before the first checkpoint, for good.

**Fix.** The exemption applies only without a state directory. With one, every round that was retained at the first checkpoint counts again.

**Test.** `TestRoundThatExpiresAfterAFailedFirstAuditIsMissed`.

**Cost.** As in 0.3.0, the first audit of a long ledger with a retention exits with 4, once, if its oldest retained round expires during the replay.
