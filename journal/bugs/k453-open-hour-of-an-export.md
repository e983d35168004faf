# K453: a unit trained for good on the partial count of an export's open hour

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** A job rewrote the file at 08:05 with 40 passengers for 08:00, and at 09:05 with 400. From 09:00 the unit recorded the noisy count of 40.

**Cause.** An hour was complete once the clock had passed its end, whenever its rows had been written.

**Fix.** An hour also needs a write of the file from a minute before its end. The modification time is ignored where it is evidently wrong: if the file has passengers in an hour that starts after it, or is over two days old. Its age is taken by both the device's clock and the ledger's, and the lower one counts. A change that the unit observes is no older than its previous read, because a second model tester showed that a slow modification time hid the newest hour. That holds only up to 15 minutes, because the same tester then showed that a late copy ended its open hour.

**Tests.** `TestHourThatAnExportWroteBeforeItsEndWaitsForTheNextExport`, `TestLateCopyOfAnExportEndsNoHour`, `TestWriteThatTheUnitObservesEndsAnHourDespiteASlowModificationTime`.

**Cost.** The last hour before a pause of the logger waits for its next row. So does the last hour at a start of the unit, if the modification time is over a minute slow (`TestSlowModificationTimeHidesNoHourAtAStart`, expected to fail). That file equals an export from the last minutes of its hour. The change time of the inode would tell them apart only after a local copy, and would end the open hour of a late one for good, so the wait stays. A copy that gets a new modification time after the end of the hour hides when it was exported, and without a time zone the ends of the hours are unknown. Those equal a late row, which keeps its recorded value (`TestCopyWithANewModificationTimeEndsNoHour`, expected to fail).
