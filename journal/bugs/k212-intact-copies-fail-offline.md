# K212: without depots, the daily check of a longer intact copy failed forever

**Found** by a model tester of audits. Two finished copies with heads after their last round passed with one `--state`, and the longer one exited with 3 once no depot was reachable.

**Cause.** Every audit required the proof again, and a copy cannot prove a size between its last round and its head.

**Fix.** The later of two stored checkpoints was compared with the earlier one. A head that extends the stored one therefore needs no proof for a copy that is not longer than that, and an unchanged head needs none for any copy.

**Test.** `TestComparedCopiesNeedNoDepotsAgain`.

**Cost.** None.
