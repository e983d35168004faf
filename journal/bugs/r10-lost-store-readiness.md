# R10: one lost store made all others unready

**Found by** a model reviewer, by reading.

**Cause.** A lost store queued every round as unchecked, so that substitutes would copy its blobs, and unchecked rounds mean `catching_up`.

**Fix.** The search for substitute replicas has a cursor of its own. The rounds stay checked, since nothing has changed on this disk.

**Test.** `TestHealthyStoreStaysReadyWhileRoundsEndAndAStoreIsLost`. No cost.
