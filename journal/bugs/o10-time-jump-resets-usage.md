# O10: a jump of the ledger's time reset the monthly count

**Found by** the developers of the time offset, by reasoning.

**Symptom.** A committed jump into another month restarted each unit's count, and the correction did not restore it.

**Cause.** The unit kept only the current month's count.

**Fix.** It also keeps the previous one, and adds it back when the time returns to that month. During the jump a unit cannot tell it from a real new month.

**Test.** `TestCorrectedTimeJumpRestoresTheUsageOfTheMonth`.

**Cost.** One more field in `unit.json`.
