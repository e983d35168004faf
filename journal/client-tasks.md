# Tasks in the light client

The commands, the auditor and the units were written for one model. With [tasks](tasks.md), each needs the round, summaries and retention of one task, while the verified head, the stored checkpoint and the connections belong to the whole network.

## Options

| Option | Result |
| --- | --- |
| A task argument on every method | Rejected on paper: it breaks every program on the `client` package. |
| `SelectTask` returns another `*Client` | Rejected on paper. A task's view needs requests, so its `GetView` can lag the head. The sync and the upload code call `GetView` for the base of the stored checkpoint, and a lagging one could have moved that backward. |
| **`Task` embeds `*Client`, and overrides the reads of one model** | Chosen. Code that concerns the network cannot see a task's view, and the methods of `Client` are those of the task `default`. |

A task's view costs three serial requests after the notice: the list of states, its state, and its last summary. The Tasks workload has 28 requests per sampled unit, against 8 to 10 in Default. That time has not been measured alone.

## What a unit caches

The task directory, and a unit's page of each list, change only by a proposal. With those cached, a notice tells a unit its task without a request. Code that cannot wait for a request treats a missing object as "sampled", because that guess costs a connection and the other one a round.

## A bug on the way

The cache of configs grew from one entry to one per task. Its first version moved an entry with `config, list = list[i].config, slices.Delete(list, i, i+1)`. Go leaves the order of the index and the call open, and the compiler ran the call first, so the client returned the config of another task. Every existing test passed, because none had two tasks. The first scenario with tasks showed it: units slept through rounds, and only 70% of the updates were saved. `TestConfigsOfAllTasksAreCached` now checks the hash of every result.

## Defaults of `add-task`

The genesis defaults of 2,000 and 500 would sample all units of a tenth of the fleet in every round. A new task therefore keeps the sampling rate and the ratio of `min_updates` of its source. A devnet assigns units to its tasks by lists, because a fraction of three unit processes can be empty.
