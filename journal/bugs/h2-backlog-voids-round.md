# H2: a backlog of updates never commits at 10 Mbit/s

**Found by** a model tester of the ledger. After 10 s without a quorum, 1,400 pending updates stalled the chain for
more than 70 views, and the round was void.

**Cause.** A leader's heartbeats queued behind its block of 0.7 MB, and only a complete message ended a peer's silence. After
875 ms the others found the leader stale and skipped it without a timer, so no doubled timeout ever applied. The
repetitions of [H1](h1-enrollment-floods-links.md) filled the links too.

**Fix.** That of H1. In addition, any byte of a large message ends a silence, and a second goroutine per peer decodes
and verifies large messages, so that votes do not wait for that either.

**Test.** `TestLargestEntriesCommitOnThinLinks/backlog` and `/largest_block_with_two_down`, which fail on 0.3.0. The tester's script passes.

**Cost.** See H1.
