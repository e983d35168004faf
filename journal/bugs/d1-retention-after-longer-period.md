# D1: raising the retention deleted recent updates

**Found by** a model tester of the operator's tools.

**Symptom.** With a period of 2 s and a retention of 10min, the operators lengthened the period to 5m and raised the
retention to 20min. All seven stores deleted updates that were 26 s old.

**Cause.** `proposal create retention` divided the duration by the next round's period. The ledger applies that count at
once to finished rounds, which were shorter.

**Fix.** The command walks the verified summaries backward. For each retained round it knows the number of later rounds that
count toward its expiry, and the sum of their periods. The count is the lowest with which every such round, and every future
one, reaches the duration. Periods are used instead of block times, which wrong clocks can inflate; abandoned and skipped
rounds add no age. The rules of the ledger do not change.

`create`, `show` and `submit` print the last round that the commit deletes. The file records the durations that were shown, and
`show` and `submit` refuse it if they no longer hold. That also covers a count of rounds whose period was shortened after it
was signed. A file of 0.3.0 is held to what that release printed: the count multiplied by the period.

**Tests.** `TestRetentionDurationCoversEarlierShorterRounds`, `TestRetentionFileWithoutDurationsIsCheckedAgainstItsPeriod` and the
seeded `TestNoSequenceOfProposalsDeletesContentBelowItsDuration`. `TestRetentionDurationIsRefusedAfterThePeriodChanges` expected
that a count signed as 16.6min is accepted when it has become 1.6min, and now expects the refusal.

**Cost.** The higher count stays in force after the short rounds have expired, until the operators propose the duration again.
The commands download the summaries of the retained window. Release 0.3.0 cannot read the new proposal files.
