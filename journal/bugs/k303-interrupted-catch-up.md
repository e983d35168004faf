# K303: an interrupted catch-up started again from the newest summary

**Found by** a model tester of the clients, as two finds.

**Symptom.** After 20,000 missed rounds, a unit whose link dropped every 40 s never got a head. One at its monthly limit, where a sync may use 4 MiB, never learned that the month had changed, and spent that much on each attempt.

**Cause.** The verified part of the chain of summaries was kept only within one `Sync`.

**Fix.** The client remembers the hashes at both ends of that part, and the next sync skips it once its own chain reaches the upper one. The unit saves its count before it pauses between attempts.

At first each attempt read the newest 1,024 summaries again, so a link that carried fewer than two such pages made no progress, as a second model tester found. The client now keeps that page too.

That did not suffice at the limit: in the tester's original case, three of three units still did not know the month after 330 s, because each further 4 MiB waited an hour. The signed head already proves the time, so the client now reports it before a catch-up of more than one page. That also charges the catch-up to the month in which it happens; before, the old month paid for it. Restarted with this change on links of 200 and 500 kbit/s, all three knew the month in that time. The two with a limit of 50 MB also caught up; the one with 2 MB stopped at that limit.

**Tests.** `TestUnitAtItsLimitLearnsTheMonthBeforeItsCatchUpEnds`, `TestInterruptedCatchUpContinuesAtItsOldestSummary`, `TestCatchUpAdvancesByOnePageInEachAttempt`.

**Cost.** An incomplete page is read again, and a restart loses the progress.
