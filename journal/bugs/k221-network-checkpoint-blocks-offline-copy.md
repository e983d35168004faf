# K221: after a `sync`, an unchanged copy failed every check without depots

**Found** by a model tester of [the fix for two copies](k212-intact-copies-fail-offline.md).

**Cause.** The copy was compared with the network's checkpoint at every run. That one may stem from 0.3.0 or a unit, so its presence proves no earlier comparison.

**Fix.** Each such comparison is recorded in the copy's subdirectory.

**Test.** `TestComparedCopiesNeedNoDepotsAgain`.

**Cost.** None.
