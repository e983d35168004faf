# T13: the race detector crashed in a test that runs in virtual time

**Found by** CI. The tests of `internal/daemons/validator` ended after 14 s with a register dump, on a commit that had passed before.

**Cause.** The instruction pointer was in ThreadSanitizer's `SlotLock`, with a nil slot. Go 1.26 runs all timers of a `synctest` bubble in one race context (`unlockAndRun` in `runtime/time.go`). A timer that is already due runs on its caller's thread, so two threads can use that context at once, and corrupt it. An instrumented runtime counted about 13,600 such timers in each run of the validator's tests, and 0 to 28 overlaps in five runs. Every test in virtual time was exposed; the programs have no bubbles and were not. The Go project tracks such crashes as golang/go#78156. Go 1.27.3 uses the context of the processor.

**Fix.** `make race` builds with an overlay that makes the same change in two expressions of the installed runtime (`tools/write_race_overlay.sh`). No test changed.

**Rejected.** `GOMAXPROCS=1` also prevents the crash, but removes the parallelism that the step is meant to test. Go 1.27 for this step alone would test another standard library than the release has.

**Test.** `TestDueTimersFireOnSeveralThreadsOfOneBubble` crashed in 30 of 30 runs without the overlay, three times at CI's instruction, and in 0 of 30 with it.

**Cost.** A plain `go test -race` with Go 1.26 can still crash. Go refuses an overlay for a toolchain that it downloaded into the module cache.
