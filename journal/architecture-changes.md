# Changing the architecture

A change from an MLP to a GRU voided a round, because the new trainer could not train the old model. It then got no scores, because it could not evaluate that model either, while `unit check` tried only the model in training. A stop with the old trainer overwrote its working model with the GRU.

## How a unit knows its architectures

| Option | Result |
| --- | --- |
| Try each model of the ledger | Readiness would be known only after the proposal |
| A task that describes the trainer | Released trainers would fail on a request that they never declared |
| Tensor names and shapes in each result | Exceeds the size of a result for large models |
| A hash of them in each result, beside `tasks` | Chosen. A new script is noticed at its next run. |

A declaration only feeds the readiness. Installation depends on a real run, because a declared model can still fail on a board, and released trainers declare nothing.

## Reports

Stores of release 0.2 decode reports strictly. Hiding the list in the release string would have worked, but would show in their explorer. The list is an extension, and a unit repeats a refused report without it. That costs seven more requests a day until the depots are upgraded.

## Background work

A unit fetched candidates and releases in the goroutine of its rounds, so a slow download made it miss its next sample. Running the download beside the round would still share the unit's link. The round now cancels it. Trainer runs are cancelled too, but not twice in a row, because a unit that is sampled in every round might otherwise never score.

`fedledger-bench run scenarios/overload/candidate-herd.toml`, alternately without and with preemption, on 6 of 32 cores that other jobs loaded three to four times over:

| Saved of 115 in the download phase | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Without | 56 | 58 | 55 |
| With | 115 | 52 | 115 |

In the failed run with preemption, a third of the check-ins of the round before were missing too, and the observer reached a round only after its retention. That suggests a starved host, but we did not prove it.
