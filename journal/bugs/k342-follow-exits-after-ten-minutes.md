# K342: `audit --follow` outlasted the documented five minutes

**Found** as a lead by two model testers: the only `--store` answered status 503 for one round's blobs, and the command was still running after 520 s.

**Cause.** A read waits five minutes for a mirror that reports an overload. The five minutes of `--follow` start when that read fails.

**Result.** No bug in the program: it exits with 3 after two such reads, as `TestFollowingEndsIfTheOnlySourceStaysOverloaded` shows. Counting from the start of the first read would end a writer after an outage that has just passed, because only a failed read is followed by a check that the head is served. The manual now states both durations.
