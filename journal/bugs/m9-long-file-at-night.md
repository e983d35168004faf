# M9: a long file was refused if the unit started at 01:00

**Found by** a model tester of the connectors.

**Symptom.** A file of 60 weeks gave `no_data` between 01:00 and 01:59.

**Cause.** The sign "rows from one interval after midnight to midnight" tested the first hour after the cut at 53 weeks.

**Fix.** It tests the earliest row of the file.

**Test.** `TestLongFileIsAcceptedAtAnyTimeOfDay`.

**Cost.** None.
