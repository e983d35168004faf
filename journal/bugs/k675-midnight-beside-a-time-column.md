# K675: a timestamp that omits 00:00 takes the time of the column beside it (open)

**Found by** a model tester of the sensor fixes. In a file of serial days beside `hour_ending`, 14 of 334 hours were wrong and 14 were gaps. Release 0.3.0 does the same.

**Cause.** The serial number of midnight is whole, so it looks like a date, and the parser adds the time column to a date. That is harmless if both columns state the same time.

**State.** No fix was tried. Ignoring the time column wherever most timestamps have a time of day would move every row to midnight in the part of a file that has only dates there.

**Test.** `TestSerialMidnightIgnoresAnEndLabelBesideIt` is expected to fail.
