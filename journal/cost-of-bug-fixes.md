# What the fixes after release 0.3.0 cost

`fedledger-bench run scenarios/compact.toml` ran alternately on 25645d94 and f734b614, three times each, on one otherwise idle machine with 32 AMD EPYC vCPUs.
Every run saved 100% of its updates and passed its audit.

| Commit | Worst round, s | CPU time of the run, s | Wait for the host's processors, s |
| --- | --- | --- | --- |
| 25645d94 | 2.19; 1.67; 1.86 | 636; 585; 606 | 8; 5; 26 |
| f734b614 | 1.87; 3.34; 1.85 | 584; 641; 604 | 6; 68; 13 |

The medians are equal. The run with 3.34 s waited longest for its host. Each bug's file has the costs that this scenario does not show.
