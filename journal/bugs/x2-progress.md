# X2: progress needs validators that vote

**Found by** a model reviewer of the promises. docs/guarantees.md promised progress with five validators that reach each other; docs/consensus.md described a stall with one lost disk beside two hostile depots.

**Cause and fix.** The promise is the wrong side, and cannot be kept without a possible fork. Both pages now say "vote". That is no fix: the stall is [S2](s2-lost-disk-beside-two-stopped.md), which is open.

**Test.** `TestLostDiskBesideTwoStoppedValidators` is expected to fail.
