# D9: a second export overwrote a complete one

**Found** by a model tester of audits and archives. Two overlapping exports into one directory both exited with 0, and the rounds of the first could not be audited. An export into the directory of a waiting `archive --follow` hid all its rounds.

**Cause.** An export checked the directory only at its start, and took no lock. Readers prefer `v1/head` to `v1/index`.

**Fix.** Both kinds of writer lock the directory, and check it under the lock. A continuous writer also removes the `v1/head` of an interrupted export.

**Test.** `TestSecondWriterOfADirectoryIsRefused` and `TestHeadOfAnInterruptedExportHidesNoContinuousArchive`.

**Cost.** An export needs a filesystem with locks, as a continuous archive did.
