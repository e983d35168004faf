# Tasks in the unit

## Problem

The daemon had one trainer, one model file and one state. It asked `Round.IsSampled`, which is true also for a unit that another task has taken, so in a network with tasks it would have trained `default` in vain.

## Decision

`Daemon` keeps what a round and a unit identify, and what is a property of the device: the client, the pending update, the receipts, the traffic limit and the report. A `task` value has everything that concerns a model. The existing functions moved to it almost unchanged, because a task's view has the types of a network with one model.

Each task has its own `unit.json` in `tasks/NAME`, and that of `default` is the old file in the old place. One file for all would be rewritten for all in each round, and one damaged record would cost every task its comparison.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Release of an experiment | Not installed. The task has no model path at all, so no code can replace the forecast of `default`. | A file per experiment: nothing at the stop reads it, a name from the ledger could collide with a configured path, and each costs a local comparison. Serving it in place of `default`: five operators could then bypass the release rule of `default`, and a stop's pin. |
| Default model path | `model-NAME.safetensors` beside that of `default`, so that adapters of one frozen base share its file | `tasks/NAME/`, which downloads the base once per task |
| Trainer processes | Units never keep a program running. Training and evaluation share the goroutine of the rounds, and predictions one lock: at most two programs. | One lock for all programs: a prediction that hangs for its minute would cost another task its round. |
| A task's program is missing at the start | The task does not run, keeps its files and is not reported. | Exiting, as for `default`, which would end the stop's forecast |
| A second sensor | Its own `LogSource`, with its copies in `sensors/NAME`, and the device's log. They outlast the task. | |

## Requests of an unsampled unit

The view of a task costs up to three objects. The download of a candidate or a release is spread by a countdown in that view, so following it would cost them in each round of the wait. The unit instead computes its round once, when the release tag changes, and assumes that the countdown drops by one per round. It drops more slowly for a task with void or idle rounds, so such a task's downloads are early, and spread over fewer rounds than they could be.

The tag did not cover a hold, which must reach a unit that has declined the release. It now includes the round of the last override. One change in 65,536 leaves the tag equal; the unit then notices it at the next change, or when the task samples it.

## A trainer that hangs

After a sampled round has preempted an evaluation, the next one runs to its timeout of one period. With one task that costs only its own rounds. With several, a failed evaluation is repeated after 1, 2, 4 and up to 64 rounds, and the order of the tasks is random. Up to one round of another task can still be lost for each repetition.

## Not measured

The memory and traffic of a unit with 16 tasks.
