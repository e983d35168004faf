# H3: validators panic when they forward an empty list

**Found by** a model tester of the ledger. With `--min-block-interval 1s`, a burst and then one update during a
pause of 2 s, five or six validators panicked together in `forwardEntries`.

**Cause.** Two definitions of "overdue". Once a round has 32 updates, a batch can end before its oldest update
is `min_block_interval` old, which starts the forwarding. The list held only updates of at least that age, so it
was empty. The first attempt sent a malformed message, and the retry sliced `entries[:1]`.

**Fix.** `listOverdueEntries` includes the oldest update whenever its batch has ended, so it is never empty.

**Test.** `TestBatchThatEndsEarlyIsForwardedWithItsUpdate`, which fails on 0.3.0. The tester's script passes.

**Cost.** None.
