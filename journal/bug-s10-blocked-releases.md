# S10: false scores or too few reports block every release

**Found by** model developers of the release rule. **Open.**

**Trigger.** At most a third of the sample reports a score, or a fifth reports false losses while the gain is under 5% at most stops. Training goes on, and stops keep their model until operators commit `force-release`.

**Why it stays.** The quorum exceeds the fifth that may be compromised. With fewer reports, the tally can consist mostly of theirs, so a rule that released on it would let them release any model. With false losses, a small honest gain gives the tally of [a harmful candidate](bug-w2-harmful-release.md). [The release rule](release-rule.md#options) lists the rules that were rejected for that, and the override that limits the block to small gains. No new attempt was made; any other verdict needs a new protocol version.

**Test.** `TestBetterModelIsReleasedWhileMostUnitsAreOffline` is expected to fail.
