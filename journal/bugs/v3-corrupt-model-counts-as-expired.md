# V3: a corrupt model counted as expired

**Found** by a model tester of audits and archives. With a model retention below that of the blobs, an audit passed although its only source served a corrupt base model. `model get` exited with 4 for a flipped bit in an old archive, and with 3 for a skipped round of an export.

**Cause.** The client turned every failure into `ErrExpired` if the state had expired the file. The audit then took the next base model from memory. An export has no `/v1/rounds/R` for skipped numbers.

**Fix.** Invalid data stays a verification error, unless at most two depots served it and another source merely lacked the file. After an expired result, the audit downloads the next base model, which may not expire. `model get` exits with 3 for a model that an archive should have, whatever the retention. It finds a skipped round in the pages of the export, which also works for existing exports; a file for each number was rejected, because a range can have millions.

**Test.** `TestFullAuditNeedsTheBaseModelOfEveryRetainedRound`, `TestModelGetReportsADamagedArchiveAfterTheRetention` and `TestModelGetReadsSkippedRoundsOfAnExport`.

**Cost.** None measured.
