# K21: a validator whose disk hangs stays ready

**Found by** a model tester of the core, who froze the filesystem. `/readyz` answered 200, and `status` called the network healthy.

**Cause.** Only the engine's goroutine updates the status, and it was blocked in a write.

**Fix.** A status older than 5 s is not ready, in `/readyz`, in the answer to stores and in `fedledger_validator_ready`. A working validator takes a step at least every second.

**Test.** `TestValidatorWhoseDiskHangsIsNotReady`, which fails on 0.3.0.

**Cost.** None.
