# W1: protocol version 2 returns to an untrained model, or twice within 40 rounds

**Found** by a model tester of 0.2.0, who saw two returns within 8 trained rounds.

**Cause.** Version 2 counts round numbers between returns, including void and skipped ones. It also takes the initial model for trained if it was released under a later round number.

**Why it stays open.** A return changes the state hash of its block. Any other decision would make validators and auditors reject blocks that version 2 networks have committed, and fork from depots that run an earlier release. [Version 3](../version-3-rules.md#returns) has the corrected rule, so the fix is the upgrade of the protocol. Until then, `hold-release` suspends returns, and a rollback undoes one.

**Test.** `TestTrainingNeverReturnsToTheInitialModel` and `TestReturnsAreSeparatedByTrainedRounds` require the promise in version 3, and are expected to fail in version 2.
