# S10: false scores or too few reports block every release

**Found by** model developers of the release rule. **Open.**

**Trigger.** At most a third of the sample reports a score, or a fifth reports false losses while the gain is under 5% at most stops. Training goes on, and stops keep their model until operators commit `force-release`.

**Why it stays.** The quorum exceeds the fifth that may be compromised. With fewer reports, the tally can consist mostly of theirs, so a rule that released on it would let them release any model. With false losses, a small honest gain gives the tally of [a harmful candidate](bug-w2-harmful-release.md). [The release rule](release-rule.md#options) lists the rules that were rejected for that, and the override that limits the block to small gains.

**No rule of [version 4](version-4-rules.md) could fix it.** Take a round in which a tenth of the sample reports a gain. The ledger is the same whether those are the honest units that are online, or compromised ones during an outage of the honest. A verdict sees only the ledger, so it releases in both cases or in neither, and longer scoring does not change the shares. A lower quorum would help only between a fifth and a third, and that margin covers samples that hold more compromised units by chance.

**Test.** `TestBetterModelIsReleasedWhileMostUnitsAreOffline` is expected to fail.
