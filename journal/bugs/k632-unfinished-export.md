# K632: an export that was read during its rewrite gave permanently low counts

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** An export that is sorted by door was read when only its first door was there. All 24 new hours were recorded with a third of their count.

**Cause.** Nothing compared the file with the snapshot of the last training before new counts were drawn.

**Fix.** A unit has no data while four hours of the last day of that snapshot have only a part of their rows and none but the last has gained, the last day has fewer rows than the snapshot's, and the file is under a minute old. After ten minutes it accepts the file, because a door may have been removed.

At first all of the last four busy hours had to be partial, which a model tester's routes with other service hours defeated.

**Tests.** `TestExportWithEndLabelsThatHasOnlyItsFirstDoorGetsNoNoisyCounts`, `TestExportThatHasOnlyARouteWithOtherServiceHoursGetsNoNoisyCounts`, `TestExportThatHasOnlyItsFirstDoorsGetsNoNoisyCounts`, `TestFileWithoutARemovedDoorIsUsedAfterAWait`.

**Cost.** Removing a door's rows can skip the next training. A writer that pauses for over a minute, or a unit's first training, is not covered (`TestUnfinishedExportGivesNoLowCountsAtTheFirstTraining`, expected to fail), so the manual asks for an atomic replacement.
