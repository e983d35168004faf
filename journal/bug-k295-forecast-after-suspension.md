# K295: after a suspension, a unit without new heads forecast past hours

**Found by** a model tester of the clients.

**Symptom.** A unit that was suspended for 30 hours at its monthly limit, or resumed without a link, wrote an `ok` forecast of past hours although its clock was right. It also overslept the start of the month.

**Cause.** The upper bound on the ledger's time advanced with the monotonic clock, which stops during a suspension. The correct wall clock was then beyond the bound, and counted as wrong.

**Fix.** That bound advances with the faster of the two clocks, and the pause at the monthly limit compares it with the end of the month once a minute. The lower bound, which starts a month and verifies an hour, still uses only the monotonic clock.

**Tests.** `TestSuspensionDoesNotMakeACorrectClockWrong`, `TestSuspensionAtTheMonthlyLimitDoesNotProlongThePause`.

**Cost.** A wall clock that wrongly steps forward equals a suspension, so the forecast follows it until two new blocks have arrived.
