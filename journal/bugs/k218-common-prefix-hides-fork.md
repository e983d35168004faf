# K218: the host of one copy could make a forked copy pass

**Found** by a model tester of the proof through the longer copy, which caused it. That host served a head from before the fork, with its proofs for both logs.

**Cause.** The comparison orders two views by size, so a common prefix of both logs counted as their extension.

**Fix.** The head of the longer copy must have at least the height of its stored checkpoint.

**Test.** `TestHeadBeforeAForkProvesNothing`.

**Cost.** None.
