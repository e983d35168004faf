# K129: a tolerated clock step was reported as a stall

**Found by** a model tester of the core, who stepped the clocks of all daemons forward by an hour. Every round was saved, but `status` said `no block for 1h0m0s`, and no store was ready. Release 0.3.0 does the same.

**Cause.** Only validators continued on their monotonic clocks. Stores and the verdict compared the block time with the stepped ones.

**Fix.** A store remembers its last clock reading that matched the ledger. If an arriving block is closer to that reading, continued monotonically, than to the wall clock, the store reports the difference
as `ignored_clock_step_ms`. Its readiness and the verdict subtract it. Without new blocks neither matches, so a stall still shows. The validators' alert `ClockWrong` names the step.

The first fix compared at every reading. Its model tester found that a machine was then ready for 15 s after a suspension, however far behind, and that a step of 14 s was still a stall.
The lifetime of unreferenced model files also lost its correction for the step; `TestIgnoredClockStepDeletesNoUnreferencedModelFile` shows that.

**Tests.** `TestForwardClockStepIsIgnoredWhileNewBlocksContradictIt` and a row of `TestVerdictNamesStateAndCause` fail without the fix.

**Cost.** A store reports a step at once, but is ready only from the first block after it, because a suspension looks the same until then. One that starts during the step [learns it from its validator](k400-restarted-store-misses-clock-step.md).
