# V17: RoundVoid fired for as long as the clocks had been ahead

**Found by** a model tester of the operator's tools, after the ClockWrong runbook.

**Cause.** The metric converted the round's time once, with the offset of that moment.

**Fix.** It converts at each scrape, with the current offset.

**Test.** `TestVoidRoundTimeFollowsALaterTimeOffset`.

**Cost.** A `time-offset` proposal ends the alert for a void round from before the clocks went wrong.
