# K400: a store that started during a tolerated clock step reported a stall

**Found by** the model tester of [K242](k242-wrong-clocks-in-a-stall-extend-lifetime.md), as one of its two triggers.

**Symptom.** All clocks stepped 20 hours ahead, which the validators ignored, and the stores restarted in turn. `status` then said `no block for 20h` while rounds ended, and `--expires-after 5s` signed an expiry 20 hours later.

**Cause.** A store [measures the step](k129-clock-step-reported-as-stall.md) against an earlier reading of its own clock, and had none.

**Fix.** A validator's readiness response names the step that it ignores. A store without such a reading reports that step, if the last block is recent without it.

**Tests.** `TestLocalLedgerThatStartsAfterAClockStepReportsThatOfItsValidator` and `TestReadinessResponseNamesTheIgnoredClockStep` fail without the fix. With a step of 20 hours, the tester's script showed the bug before it and not after it (one run each).

**Cost.** One header a second between the two daemons. A validator of 0.3.0 does not send it.
