# Random proposals during faults

Sequence numbers follow from the order in the scenario file, so every machine may submit a proposal
again and again and exactly one copy commits. No process has to find out whether its own copy did.

The first 70 generated runs, of about a minute each on a busy machine, broke no promise. Four failed:

| Runs | Result | Cause |
| --- | --- | --- |
| 1 | A restore had no copy | The generator copied the disk during the preceding wipe. It now copies in round 1. |
| 2 | 6% and 10% saved | Five runs shared six busy cores. The same binaries and files saved 81% and 82% without that limit. |
| 1 | Rounds stalled for good | A replaced depot showed two equivocating validators their own conflicting votes, so their honest engines abstained, while a third validator recovered from an old disk. Three abstaining validators stall by design. The Byzantine wrapper now hides those votes from its engine, so that the fault ends when the scenario says. |
