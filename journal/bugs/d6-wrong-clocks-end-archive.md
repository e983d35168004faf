# D6: wrong clocks ended the yearly archive

**Found** by a model tester of audits and archives. After validators had committed a time 60 days ahead, `archive --follow --until` exited with 0, and the daily audit of the archive passed with 4 of 18 rounds. The next year's writer, which that time had started early, exited with 2 when it was restarted after the time offset.

**Cause.** A wall time on the ledger was taken as proof that no later round has an earlier one, but a time offset moves wall times back. The writer did so for its end, and the audit for the head and for the summary after the range. The restarted writer resolved `--since` again and got a later round.

**Fix.** A head that is more than 5 s ahead of the local clock proves only the local time.

- The writer ends only when that time has reached `--until`. Like an export, it stores its clock beside such a head, in the index, so a reader knows the head's age also after the wrong time has passed.
- An audit refuses a time range if an archived head without that time is more than a minute ahead of its own clock. That covers the archives of 0.3.0.
- After the range, the audit checks the first summary of each later time offset, not only the next summary.
- An archive whose first round has a wall time from `--since` continues without waiting.

An early start is kept, because waiting for the local clock would lose the first rounds if clocks stayed wrong for longer than the retention.

**Test.** `audit/clockjump_test.go`, above all `TestFutureBlockTimeDoesNotEndAContinuousArchive` and `TestWriterThatWrongClocksStartedEarlyContinues`.

**Cost.** `--until` now needs a local clock that has reached it. A writer whose clock is behind ends that much later. A head that 0.3.0 archived with a wrong time looks right once that time has passed, so such an archive needs one run of its writer.
