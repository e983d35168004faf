# V9: a killed first audit caused a false exit code 4

**Found** by a model tester of audits and archives. The repeated audit reported 13 rounds as missed that had expired before any audit ran.

**Cause.** The first checkpoint was stored before the progress file recorded which rounds had expired by then.

**Fix.** The progress file records that it awaits the first checkpoint, and the next audit completes it from the stored one.

**Test.** `TestKilledFirstAuditMissesNoEarlierRound`.

**Cost.** None.
