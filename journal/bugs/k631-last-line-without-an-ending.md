# K631: an export without a final line ending gave sums that lacked their last row

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** In periodic exports of trips, up to 6 of 16 new hours were recorded without their last row.

**Cause.** The reader holds back a line until it has its ending, but took its hour for complete.

**Fix.** While such a line has a digit, the hours from that of the row before it are open, if they are among the last six. A file with one row per hour needs no wait.

**Test.** `TestHourOfALastLineWithoutAnEndingIsNotComplete`.

**Cost.** Those hours wait for the next export. A last line that belongs to an earlier part of the file, as in one that starts with the newest row, is still missing from its hour (`TestLastLineWithoutAnEndingGivesNoLowCountInAnEarlierHour`, expected to fail).
