# S10: false scores or too few reports block every release

**Found by** model developers of the release rule. **Open.**

**Trigger.** At most a third of the sample reports a score, or a fifth reports false losses while the gain is under 5% at most stops. Training goes on, and stops keep their model until operators commit `force-release`.

**Why it stays.** The quorum exceeds the fifth that may be compromised. With fewer reports, the tally can consist mostly of theirs, so a rule that released on it would let them release any model. With false losses, a small honest gain gives the tally of [a harmful candidate](bug-w2-harmful-release.md). [The release rule](release-rule.md#options) lists the rules that were rejected for that, and the override that limits the block to small gains.

**No verdict can fix it while honest units stay offline.** Take a round in which a tenth of the sample reports a gain. The ledger is the same whether those are the honest units that are online, or compromised ones during an outage of the honest. A verdict sees only the ledger, so it releases in both cases or in neither.

**What was tried.** Two verdicts were built and run with the settings of [W2](bug-w2-harmful-release.md), but with 90% of the honest units offline. Each cell is the releases of 30 candidates / those over 5% worse / the relative released loss at the end.

| Quorum | `false-scores` | `ascent` | `busiest` |
| --- | --- | --- | --- |
| The present third of the sample | 0 / 0 / 8.17 | 0 / 0 / 8.17 | 0 / 0 / 8.17 |
| A quarter | 3 / 0 / 1.78 | 4 / 4 / 25.5 | 5 / 2 / 3.06 |
| Thresholds count the reports instead of the sample | 0 / 0 / 8.17 | 29 / 29 / 422 | 0 / 0 / 8.17 |

Both let the attackers release models that are worse than the untrained one.

**A partial rule was not built.** If different honest units are online in each round, a tally that counts each unit once and waits for a third of the fleet would be safe and would end. It needs a record of the counted units in the state and in snapshots. At the defaults it helps only while 25% to 33% of a sample report, because rounds below that are void, and it does nothing against false losses.

**Test.** `TestBetterModelIsReleasedWhileMostUnitsAreOffline` is expected to fail.
