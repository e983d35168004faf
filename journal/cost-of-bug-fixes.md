# What the fixes after release 0.3.0 cost

`fedledger-bench run scenarios/compact.toml` ran alternately on 25645d94 (0.3.0) and a later commit, three times each, on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else.
Every run saved 100% of its updates and passed its audit.

| Series | Commit | Worst round, s | CPU time of the run, s | Wait for the host's processors, s |
| --- | --- | --- | --- | --- |
| 1 | 25645d94 | 2.19; 1.67; 1.86 | 636; 585; 606 | 8; 5; 26 |
| 1 | f734b614 | 1.87; 3.34; 1.85 | 584; 641; 604 | 6; 68; 13 |
| 2 | 25645d94 | 3.37; 2.56; 1.64 | 699; 603; 587 | 139; 78; 35 |
| 2 | 2574f1fb | 2.67; 1.74; 2.13 | 638; 600; 606 | 88; 29; 40 |

Neither series shows a cost: each later median lies within the range of 0.3.0, and the round times follow the wait for the host. Each bug's file has the costs that this scenario does not show.
