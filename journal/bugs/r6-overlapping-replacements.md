# R6: two overlapping writes of one file could install a partial one

**Found** as a lead by a model reviewer of the code. It affects `model get --output` and every other output file.

**Cause.** Both writers used one temporary name. The second removed the first one's file, and the first then renamed the second one's.

**Fix.** A writer locks the temporary file until it has renamed it, and another one waits. Unique names were rejected, because each kill would leave a file for good.

**Test.** `TestOverlappingReplacementsInstallWholeFiles`.

**Cost.** Three more system calls per replaced file.
