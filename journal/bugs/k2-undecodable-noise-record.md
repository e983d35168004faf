# K2: a unit wrote a noise record that it could not decode

**Found by** a model tester of the clients, who reproduced the lead [R1](r1-long-record.md) on a real unit, in 3 of 3 runs.

**Symptom.** After a year of readings and 2.9 years without any, every round failed with `exceeded max number of elements 32768`, also after a restart. A pause of 2.5 years did not cause it.

**Cause.** The writer limited the readings of the record, and not its hours, while the decoder limited the hours. The record of the device received the same hours.

**Fix.** The new version of the record stores only hours with a value. Both kinds of record of version 1 are decoded with a limit of a century, so an affected unit recovers without a new draw.

**Test.** `TestRecordWithYearsOfGapsOpens`, which fails without the fix.

**Cost.** None.
