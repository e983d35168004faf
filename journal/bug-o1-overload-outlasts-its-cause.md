# O1 to O4, O6, O7, T2: overload outlasts its cause (open)

**Found by** a model, in the [overload scenarios](overload-scenarios.md) and the [promise check](promise-check.md), which have the runs and the earlier attempts.

| Bug | Symptom | Cause | Case of `TestOpenBugOverload` |
| --- | --- | --- | --- |
| O1 | After saturated store processors, normal rounds save too few updates | Handshakes of returning units share the queue of sampled ones | `cpu-short` |
| O2 | The same after a lack of memory or disk bandwidth | Model files share the disk | `memory`, `disk` |
| O3 | Throughput collapses at the descriptor limit | Evictions multiply handshakes | `descriptors` |
| O4 | Saved content expires before readers get it | Readers get 3 to 6% of a saturated link | `link`, `short-period` |
| O6 | The round after a restart of all depots saves too few updates | Handshakes | `restart` |
| O7 | Returning units fail their first sync | Stores close excess connections | `catch-up` |

**State.** No new fix was tried. The shipped scenarios therefore still fail their own checks (T2).

O5, O9 and O11 are missed speed targets: no promise says that a timely update is saved, or how much time a slow depot costs.
