# K78: an export that starts at the repeated hour misplaced its rows

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** Three hours were wrong at the end of daylight saving time.

**Cause.** The jump back to the start of the export was taken for a descending order.

**Fix.** The order is that of the last small step. A repeated hour whose rows then conflict is a gap.

**Test.** `TestOverlappingExportsMayStartAnywhereAtAClockChange`.

**Cost.** None.
