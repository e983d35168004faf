# Evaluators

**Problem.** [No rule on the units' scores](bugs/w2-harmful-release.md) tells a harmful candidate with false gains from a good one with false losses. The target, with 30 held-out stops per depot, was that no release has more than 1.15 times the loss of the best earlier one.

**Result.** With 30 random stops the target is missed: 1.35, and 1.93 if those stops stay in the fleet. With the five busiest stops among the 30 it is met, except after a change of the data: 1.21, where an honest network has 1.16. [learning.md](../docs/learning.md#evaluators) has the table.

## Who signs

| Option | Verdict |
| --- | --- |
| The store key | No new key, and rotation is free. But the evaluator runs the trainer, which is one program at all depots, so a bad dependency could take every store key at once. |
| A key in the depot's descriptor | Changes the roster's encoding, and cannot say which tasks a depot has data for |
| A task parameter of depot name and key | Built first. A depot replaced under the same name kept its hostile operator's evaluator. |
| **A task parameter of name, operator key and key** | Built. An evaluator lapses with its operator, and no change of the committee needs a check. |

A verdict is its own kind of entry. As a proposal it would have reused more code, but needed a sequence number, and filled the list of proposals. It holds one bit and no loss, which would tell attackers how far they may go. The state holds three sets of depots, because the release state of `default` is in every notice.

A lack of approvals never releases, also if too few evaluators remain. A candidate does not wait for late verdicts: the window is 26 rounds at full size, and 30 stops took 13 s for one PyTorch model of 2 million parameters, on a saturated machine and including the start. A verdict evaluates two or three models.

## Which data

With f hostile approvals, the most lenient of five honest evaluators decides. These are the shares of 1,000 simulated evaluators that approve a recorded candidate of seed 101, at a tolerance of 1.02:

| Candidate, true ratio | 30 random stops | Also no stop above 1.25 | The 5 busiest and 25 random |
| --- | --- | --- | --- |
| `busiest`, 1.12 | 1% | 1% | 0% |
| `quiet-day`, 2.25 | 2% | 0% | 0% |
| `hubs`, 1.55 | 62% | 61% | 0% |

So neither a limit per stop nor a majority of the evaluators sees `hubs`: the harmed stops are not in the data. The sum of a depot's 30 stops is an artificial busy stop, and for that candidate its median ratio was 21. But the most lenient of 22 sums had 0.88, and five honest evaluators make that likely enough. It was not built.

## Drift

A tolerance against the released model compounds. Even without one, evaluators with different data could approve in turn. Each evaluator therefore keeps its best release, and evaluates it again for every candidate. A stored loss or a product of ratios would go stale when the data changes.

**Its measured gain is nil.** On a new Montevideo network with random stops, the worst ratio was 1.222 both with and without it, in steps of at most 1.076. The approving evaluator did not see that harm at all. The kept release bounds the drift that an evaluator does see, as `TestSmallStepsDoNotCompoundAcrossRestarts` shows, and no attack of the study aims at that.

After the change of the data, an early model was up to 1.21 times better than the released one. Keeping all releases would refuse the candidates in between, and so keep a worse model at the stops. One is kept.

The tolerance was chosen on recorded candidates of seed 101. At 1.00, up to 6% of the evaluators rejected an honest release, and at 1.02 none. At 1.05, 10% approved a candidate with 1.12 times the loss, against 1%. Other tolerances were not run with seeds 1 to 3.

## Settings

The flags are those of [the attack table](learning-studies.md#settings-of-the-attack-table), with `--validation-stops 30`, and `--max-loss-ratio inf` for no evaluators. The rows with 65% offline and 2,500 rounds have `--stops 810 --sample-size 60` / `--sample-size 68`. The measuring binary skipped the reference run, which the ratio does not need. A variant whose every verdict matched that of another was not run again, because the runs are then identical.

Holding out 210 of the 675 Montevideo stops changes the attacks: `hubs` fell from 1.93 to 1.16, and the worst release of a new network rose to 18. `--validation-in-fleet` keeps the runs of the earlier table. There, random stops refused a candidate with 4.38 times the loss, and a new network had at most 1.148.

| A tenth of the units, Montevideo / synthetic | No evaluators | Random stops | With hubs |
| --- | --- | --- | --- |
| A new network | 0.91 / 1.01 | 0.91 / 1.01 | 0.91 / 1.01 |
| 2,500 rounds | 1.05 / - | 1.05 / - | - / - |
| The same in the fleet, Montevideo | 1.29 | 1.29 | - |

**Not measured:** attacks that are tuned against the evaluators, or that know their stops. `future` harms only the week after the validation data, and no evaluator can see that.

**Cost under attack.** A refused candidate does not return training, and the first release is often refused too. With hubs, a new Montevideo network under attack had 8 releases in nine runs instead of 31, and several kept the untrained model. The worst forecast at stops was 0.0855 either way.

## Found by the independent checks

The Python auditor copied the review into the skipped range after a decision; random histories with overdue tasks showed it. The ledger first accepted an evaluator key that encodes no curve point, which Python refuses.
