# K217: a writer that waited for its start exited after two single failures

**Found** by a model tester of archives. Two requests failed 315 s apart, and `archive --follow --since` exited with 3.

**Cause.** The five minutes of an outage restarted only with an archived round, and there is none before the start.

**Fix.** They also restart when the writer has waited for a later round.

**Test.** `TestWriterWaitsForItsStartThroughSeparateFailures`.

**Cost.** None.
