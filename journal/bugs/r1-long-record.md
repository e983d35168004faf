# R1 and K2: a noise record with years of gaps could not be decoded

**Found by** a model reviewer, and reproduced by a model tester of the clients.

**Symptom.** A stop with 2.9 years without readings wrote a record of over 32,768 hours, and then failed in every round.

**Cause.** The record stored each gap, and was decoded with the array limit of the protocol.

**Fix.** The new version stores only hours with a value, and has no array. Version 1 is decoded with a limit of a century of hours, so affected units and devices recover by themselves.

**Test.** `TestRecordWithYearsOfGapsOpens`.

**Cost.** None.
