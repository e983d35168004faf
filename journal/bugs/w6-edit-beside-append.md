# W6: an edit in the middle of the file was missed beside an append

**Found by** a model developer of the reader, as a recorded limit.

**Symptom.** A correction that kept the length, and came with new rows, was not seen until a restart.

**Cause.** Only 32 KiB at each end were compared.

**Fix.** The follower has a checksum for each 256 KiB that it has read. After a change it compares all of them, at most 16 MiB in one read.

**Test.** `TestFollowerFindsAnEditInTheMiddleBesideAnAppend`.

**Cost.** Each read after an append checksums up to 16 MiB.
