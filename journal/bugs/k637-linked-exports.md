# K637: a link to the latest export filled the device's noise directory

**Found by** a model tester of the clients. Release 0.3.0 grew by a fifth as much.

**Symptom.** Each export behind `latest.csv` added 0.4 MB for good. After 100, a training took 3 s instead of 0.1 s.

**Cause.** The device names a record after the target of the link, and each training merged all earlier ones as copies.

**Fix.** The device remembers the last target of each link. Its subdirectory is renamed for the next one, so a link behaves like a file that is rewritten. That also keeps the snapshot of the rows across exports.

At first that needed the same readings. A model tester showed that a recounted export then gave the device's other unit second noisy counts.

**Test.** `TestLinkToTheLatestExportKeepsOneRecord`.

**Cost.** One small file per link. Subdirectories that an earlier release has left stay.

**Still open.** If the next target has a subdirectory already and its counts are revised, the previous one is not merged, so another unit draws the hours between them again (`TestLinkToARecountedFileWithItsOwnRecordGivesNoSecondNoisyCount`, expected to fail). A model tester found that; merging was not tried. With a link for each unit, a few subdirectories still stay.
