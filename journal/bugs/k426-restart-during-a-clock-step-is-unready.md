# K426: a store that restarted during an ignored clock step was mostly unready

**Found by** the model tester of [K400](k400-restarted-store-misses-clock-step.md), with all clocks 20 hours ahead under load.

**Cause.** The store reported the step of its validator, but still judged the age of the last block by its own clock.

**Fix.** A store without an earlier reading of its clock is current if the last block is recent without that step, and two feeds have recently confirmed its height. The feeds keep a step on another machine from validating an old block.

**Test.** `TestLocalLedgerThatStartsAfterAClockStepIsCurrentWhileBlocksArrive` fails without the fix.

**Cost.** None.
