# K42: five silent stores gave unknown instead of stalled

**Found by** a model tester of [the fix for a false stall](v16-false-stall.md), which caused it. Two silent depots could thereby hide a stall.

**Cause.** Fewer than three answers always counted as a possible fault of the observer.

**Fix.** That now needs evidence. A store reports the depots that run although it cannot reach them: they have just sent it a request, or attested an update since. The verdict is `unknown` only if every answering store knows a write quorum of running depots.

**Tests.** `TestVerdictNamesStateAndCause`, `TestStoreCountsUnreachableDepotsAsActiveOnlyWhileTheyRun`.

**Cost.** A store that is cut off from the others in both directions reports a stall until the next update commits.
