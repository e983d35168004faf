# Delayed models

## Problem

`replace-model` took effect at the next opening. A frozen base of 4 GB takes 9 hours at 1 Mbit/s, so every round in
that time was void, and each unit of the first sample downloaded a whole copy within its round.

## Options

| Option | Why not, or why |
| --- | --- |
| No ledger change: stores announce a staged proposal, and operators submit it later | Units would spend gigabytes of cellular data on the word of f + 1 operators, and nobody knows the last round, so the copy cannot be prefetched. |
| A proposal that only announces, and a second one that replaces | Two rounds of signatures, and again no known last round. |
| An activation round in the proposal | Signing takes up to a week, so the round can pass before the commit. An outage skips round numbers, in which nobody can download. |
| **A number of rounds, counted down at each opening of the task** | Chosen. The delay starts at the commit, and outages and overdue rounds do not count. |

The ledger stores the proposal's values, and applies them as an ordinary proposal of the block in which the delay
ends. No other rule needed a change: merging of parameters, the release rule and retention see a normal replacement.
A delayed task is a paused task with a delayed `resume-task`. The state grows by about 40 bytes during a delay.

Decisions within that design:

- **A rollback does not cancel the replacement.** The first design let the later proposal win, as within one round. A
  rollback after an attack would then have made every unit delete days of download. `cancel-replacement` is an action
  of its own for that reason.
- **A change that has become invalid is dropped.** Refusing the proposals that make it invalid would let a pending
  replacement block a repair. Keeping it pending would make every sample prefetch a copy that it never uses.
- **The base is an ordinary read**, below prefetches. Readers already get all that a round leaves idle, and range
  requests stay cacheable. The copy is a signed prefetch.
- **The default rates are assumptions**, not measurements: 1 Mbit/s per unit and 250 Mbit/s per depot. A round needs
  only `min_updates` of its sample, a quarter by default, which is the margin for slower units.

## Measurement

`TestExternalDelayedReplacementVoidsNoRound` runs seven depots as processes, and six unit daemons in the test's process
behind links of 1 MB/s. Three are sampled every 4 s, and a round needs two. The base has 6.4 MB and the copy 0.5 MB.

| Delay | Void rounds | Bytes per sampled unit, from the first opening with the new model to the last update or the deadline |
| --- | --- | --- |
| None, 1 run | 2 | 3,996,315, all that its link carried |
| 6 rounds, 3 runs | 0 | 1,968 to 2,036 |

The count starts when the test has seen the opening, so it can omit the first milliseconds.

## What failed

- The first version downloaded the base for one period from the unit's check-in. That reached into the next round and
  postponed the prefetch: with a delay of 5 rounds, a base of 8 MB and a copy of 1 MB, the first sample still received
  1,029,913 and 442,927 bytes per unit in two runs. The download now ends when the unit learns of a new round.
- A unit keeps exact frozen tensors until a proposal may have changed them, and took the round from that proposal. After
  a delayed replacement it would have trained on the old values. It now uses `replaced_round`.
- The Python auditor read each map key as one byte. Key 24 of the state worked by accident, and key 25 did not.

A model tester then found these:

- `pause-task` refused a task that awaited its start as already paused, and the task started anyway. It now cancels the
  start.
- A unit slept until its round of the delay of a task other than `default`. A second proposal of the same model with a
  shorter delay changes no release tag, so the unit missed it. It now loads that task after each proposal while it waits.
- Two delayed tasks that each fit alone were accepted without a warning, and the ledger dropped the second. Reserving
  units in the ledger would let a pending task block a repair, so the commands now apply the delays in order.
- The promise check reported the prefetch of a delayed copy as a wrong download. No scenario had a delay.

## Attestations

A store attested a model if it had a file with each hash. A test with four kinds of proposals and six edited fields
found that it attested 20 of the 24 wrong models, and also a wrong round and a wrong schema. It now derives the files
from the model file, or finds the model in the summaries, once per proposal. A store that is one block behind has the
files of a source model without its summary, so that refusal lasts for only one round.

## Drafts

Replays of a signed proposal were thought to hold any number of drafts of a base. They cannot: a signed body counts
toward a limit of 128 MiB with up to 64 MiB, and the server closes connections beyond that. A store thus has at most
two drafts above 64 MiB, or smaller ones of 128 MiB in all.
