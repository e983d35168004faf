# Random proposals during faults

Sequence numbers follow from the order in the scenario file, so every machine may submit a proposal
again and again and exactly one copy commits. No process has to find out whether its own copy did.

The first 70 generated runs, of about a minute each on a busy machine, broke no promise. Four failed:

| Runs | Result | Cause |
| --- | --- | --- |
| 1 | A restore had no copy | The generator copied the disk during the preceding wipe. It now copies in round 1. |
| 2 | 6% and 10% saved | Five runs shared six busy cores. The same binaries and files saved 81% and 82% without that limit. |
| 1 | Rounds stalled for good | A replaced depot showed two equivocating validators their own conflicting votes, so their honest engines abstained, while a third validator recovered from an old disk. Three abstaining validators stall by design. The Byzantine wrapper now hides those votes from its engine, so that the fault ends when the scenario says. |

That stall is inside the fault model, which promises only safety when a disk is lost beside two
Byzantine depots. A directed simulation keeps the case, and ends it with `force-voting` on an equivocator.

## What random runs cannot find

The checker follows the specification, so it accepted an upgrade that released the model which a
rollback of the same round had discarded. Reading each rule against every other proposal found that, and
a return across a replacement of version 1. Runs of a minute also never skip to a snapshot, which hid two
wrong retention boundaries of a rebuilt store.
