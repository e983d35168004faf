# K346: `audit --follow` counted each retry

**Found** as a lead by a model tester of the operator's tools: beside a lost blob, the progress said "4 of 154 rounds" on a ledger of under 60.

**Cause.** Each retry added its plan to the totals, and its downloads to the verified updates of the report.

**Fix.** A retry starts from the counts of the reported rounds.

**Test.** `TestRetriesOfFollowAreNotCountedTwice`, for the report. It counted 80 updates instead of 32.

**Cost.** None.
