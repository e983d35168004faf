# K295: after a suspension, a unit without new heads forecast past hours

**Found by** a model tester of the clients.

**Symptom.** A unit that was suspended for 30 hours at its monthly limit, or resumed without a link, wrote an `ok` forecast of past hours although its clock was right. It also overslept the start of the month.

**Cause.** The upper bound on the ledger's time advanced with the monotonic clock, which stops during a suspension. The correct wall clock was then beyond the bound, and counted as wrong.

**Fix.** The bounds also advance by the time for which the kernel was suspended, and the pause at the monthly limit compares them with the end of the month once a minute.

The first fix took any advance of the wall clock for a suspension. A second model tester showed that a clock that wrongly stepped forward then replaced the forecast, at the limit for the rest of the month.

**Tests.** `TestSuspensionDoesNotMakeACorrectClockWrong`, `TestSuspensionAtTheMonthlyLimitDoesNotProlongThePause`, `TestForwardStepOfTheWallClockIsNoSuspension`. They change the recorded duration; no test suspends a machine.

**Cost.** None. A pause of a virtual machine that its kernel does not see equals a wrong step until the next block.

**A loosened test.** With the kernel's figure, the bounds stayed precise after a suspension, so the unit took their lower one, which lags by the margin for drift: 54 s after 30 hours. The first test was changed to tolerate that. It requires an error of zero again: a clock within that margin is now used, and one outside it is still overruled (`TestSuspensionDoesNotMakeAWrongClockCorrect`).
