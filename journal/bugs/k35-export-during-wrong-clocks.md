# K35: an export from a time of wrong clocks passed a range whose rounds it lacks

**Found** by a model tester of the fix for wrong clocks. The validators were 25 s ahead, and the range ended 12 s after the export.

**Cause.** Only a continuous archive recorded the clock of its writer. The head of an export looked right once its time had passed.

**Fix.** An export records it too, [in its index](k210-optional-clock-file.md).

**Test.** `TestExportDuringWrongClocksEndsNoLaterRange`.

**Cost.** None.
