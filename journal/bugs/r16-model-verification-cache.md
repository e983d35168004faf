# R16: a model file that changed after its verification was served

**Found by** a model reviewer, by reading; the test reproduces it.

**Cause.** For a minute after a hash check, a file with the same modification time was trusted. A flipped bit changes no time, and the response is cached as immutable.

**Fix.** The hash check also computes a CRC-32 of each 4 KiB, and every read compares them. A mismatch ends the response, and the file is deleted and repaired.

**Test.** `TestReadsReturnNoByteThatChangedAfterTheVerification`.

**Cost.** A CRC-32 of each served byte, and memory of a thousandth of the files read in the last minute.
