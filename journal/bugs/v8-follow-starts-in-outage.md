# V8: following ended if it started during an outage

**Found** by a model tester of audits and archives. `archive --follow` and `audit --follow` exited with 3 within 2 s. A reviewer also noted that an outage during the download of a round ended them after five minutes, although the manual says that they wait.

**Cause.** Only the download of rounds was retried, and its limit did not distinguish an outage from missing data.

**Fix.** Every step is retried, with one warning per outage. The five minutes count only while the sources serve a head.

**Test.** `TestFollowingWaitsThroughEveryOutage`. `TestFollowingEndsIfReachableSourcesLackARound` covers the limit.

**Cost.** With a wrong `--store`, the command warns and waits instead of exiting.
