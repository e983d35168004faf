# A large trainer_config made unit.json unreadable

**Found by** a model tester of clients, by reading; the test reproduced it.

**Symptom.** With 11,000 characters that JSON escapes, each restart lost the traffic count and the record of the installed model.

**Cause.** The file's limit of 64 KiB ignored that an escape has six bytes.

**Fix.** The limit follows from that of `trainer_config`.

**Test.** `TestLargestStateIsReadable`.

**Cost.** None.
