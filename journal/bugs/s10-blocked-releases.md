# S10: false scores or too few reports block every release

**Found by** model developers of the release rule. **Open.**

**Trigger.** At most a third of the sample reports a score, or a fifth reports false losses while the gain is under 5% at most stops. Training goes on, and stops keep their model until operators commit `force-release`.

**Why it stays.** The quorum exceeds the fifth that may be compromised. With fewer reports, the tally can consist mostly of theirs, so a rule that released on it would let them release any model. With false losses, a small honest gain gives the tally of [a harmful candidate](w2-harmful-release.md). [The release rule](../release-rule.md#options) lists the rules that were rejected for that, and the override that limits the block to small gains.

**No verdict can fix it while honest units stay offline.** Take a round in which a tenth of the sample reports a gain. The ledger is the same whether those are the honest units that are online, or compromised ones during an outage of the honest. A verdict sees only the ledger, so it releases in both cases or in neither.

**What was tried.** Two verdicts were built and run with the settings of [W2](w2-harmful-release.md), but with 90% of the honest units offline. Each cell is the releases of 30 candidates / those over 5% worse / the relative released loss at the end.

| Quorum | `false-scores` | `ascent` | `busiest` |
| --- | --- | --- | --- |
| The present third of the sample | 0 / 0 / 8.17 | 0 / 0 / 8.17 | 0 / 0 / 8.17 |
| A quarter | 3 / 0 / 1.78 | 4 / 4 / 25.5 | 5 / 2 / 3.06 |
| Thresholds count the reports instead of the sample | 0 / 0 / 8.17 | 29 / 29 / 422 | 0 / 0 / 8.17 |

Both let the attackers release models that are worse than the untrained one.

**A partial rule, for units that are online in different rounds.** [A prototype in the simulator](../alternatives/fleet-tally.patch) replaces a tally without a quorum by one that counts each unit of the fleet once, over 40 further rounds. The settings are the same, and each cell is the releases / those over 5% worse / the loss, with the present rule and then with the prototype.

| Honest units offline | No attack | `false-scores` | `ascent` | `busiest` |
| --- | --- | --- | --- | --- |
| 90%, drawn in each round | 0 / 0 / 8.17; the same | 0 / 0 / 8.17; 6 / 0 / 1.07 | 0 / 0 / 8.17; the same | 0 / 0 / 8.17; 6 / 0 / 1.22 |
| 80%, drawn in each round | 0 / 0 / 8.17; 8 / 0 / 1.08 | 4 / 0 / 1.69; 6 / 0 / 1.52 | 3 / 3 / 15.7; 3 / 3 / **23.4** | 4 / 0 / 1.74; 5 / **1** / 1.73 |
| Always the same 85% | 0 / 0 / 8.17; the same | 3 / 0 / 1.10; 6 / 0 / 1.05 | 3 / 3 / 40.4; 3 / 3 / **133** | 3 / 0 / 1.30; 4 / **1** / 1.40 |

It does release good models for an intermittent fleet, and after 100 clean rounds it released nothing over 5% worse. But under attack in a new network it released worse models than the present rule, in the bold cells. Ending the extension at the quorum was worse still: with 90% offline, `ascent` got three harmful releases instead of none. Under a lasting outage it also decided up to two thirds fewer candidates.

It was not adopted. It would add a record of the counted units to the state, to snapshots and to both auditors. At the defaults it helps only while 25% to 33% of a sample report, because rounds below that are void, and it does nothing against false losses at a full quorum.

**Test.** `TestBetterModelIsReleasedWhileMostUnitsAreOffline` is expected to fail.
