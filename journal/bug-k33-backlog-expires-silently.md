# K33: rounds expired unchecked after a failed first audit, and the next one passed

**Found** by a model tester of the fix for expiry during an audit. 0.3.0 exited with 4.

**Cause.** That fix exempted every round from before the first checkpoint, for good.

**Fix.** Such a round is exempt only if it expires during the audit that selected it. One that expires between two audits counts as missed again.

**Test.** `TestRoundThatExpiresAfterAFailedFirstAuditIsMissed`.

**Cost.** None.
