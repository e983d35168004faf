# K424: the store of a rebuilt server was ready at an old height

**Found by** a model tester of the core. In a stall, a server without data directories started beside two stale depots. Its store was ready at height 21 of 62.

**Cause.** [K268](k268-starting-validator-confirms-an-old-block.md) distrusts the idle feed of the own validator in the mode `starting`. A validator without a vote log is `recovering` instead, and one that has not reached its key is `observing`.

**Fix.** The feed counts only in the modes `voting` and `abstaining`, in which the validator has caught up with at least four peers. A validator whose disk hangs names no mode. One of 0.3.0 has no such answer, and still counts.

**Test.** `TestIdleFeedOfAStartingValidatorDoesNotConfirmAnOldBlock` fails for both modes without the fix.

**Cost.** In a stall, a store is not ready until its rebuilt validator has heard five intact peers.
