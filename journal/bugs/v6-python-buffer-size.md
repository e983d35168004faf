# V6: on Python 3.14, an intact archive failed verification

**Found** by a model tester of audits and archives. `fedledger-audit` exited with 1 ("the response exceeds its size limit") in 6 of 15 audits of a continuous archive with small blobs on a web server.

**Cause.** Bytes that the buffered reader read ahead counted against the limit of the first blob, 64 KiB and two blobs. The default buffer grew to 128 KiB in Python 3.14.

**Fix.** The buffer has a fixed size of 8 KiB.

**Test.** `test_default_buffer_size_does_not_exceed_the_budget` applies the default of 3.14 to a response that is available at once, so it fails on every Python version without the fix.

**Cost.** None.
