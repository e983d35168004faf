# T1: the fault scenarios fail on 16 cores (moved to virtual time)

**Found by** a model, in the [measurements on a busy machine](../busy-machine.md), which have the earlier attempts.

**Cause.** `TestExternalFaultScenarios` starts eleven networks with periods from 4 s, which need more processor time than 16 cores have. Eight of them on eleven
cores showed the same: three failed, with 89% and 92% saved and one void round. The cores were 97% busy for the first 30 s, and rounds recovered as other networks ended.

Of 567 core-seconds, stores took 315, validators 134, units 80 and the observers 39. No part of the system dominates the profile:

| Work | Share |
| --- | --- |
| TLS handshakes, both sides | 9% |
| Go's scheduler | 9% |
| The runtime's monitor thread | 7% |
| The consensus engine | 6% |
| Signature tables, and the sampling of processor demand | 2% each |

A network needs half a core with only 30 updates per round. A pass would need about a third less in total, which is speed work.

**Attempt.** With `GOMAXPROCS=2`, the eight took 552 instead of 613 core-seconds, and four failed.

Other slow tests fail likewise below their eight cores. With 1.5 cores per network, three of 14 behaviors of `TestEachBehaviorAlone` missed their 99%; with 2.7 or three, all 32 passed.
On three cores, `soak.toml` passed once, and once had two void rounds of 500. Each came 3 or 4 s after the wipe of two depots, whose rebuild took the cores of the other five. On eight, it passed with 99.8% saved.

Generated scenarios can need as much. With `generate 9103 --protocol-version 3`, the depots alone take 7 to 11 core-seconds in most rounds of 3 s beside two hostile ones. A model tester saw its last rounds void in three
of three runs on three cores. It also failed once on two, and passed once on eight. A trace on five cores showed a third faulty depot in each of those void rounds, which is [K403](k403-generated-scenario-expects-too-early.md).

On a virtual machine with 32 cores, the host can take away as much. In six alternating runs of two commits, the test used 523 to 542 core-seconds of user time each. It failed in the run from which the host
stole 443 core-seconds (`/proc/stat`), and passed in the five with 2 to 193. A run before them failed too, with 74% saved in `stopped-pairs.toml`; its stolen time was not recorded.

**State.** The test now runs [in virtual time](../whole-system-simulation.md), where it needs no free cores. Real networks still need theirs. The case `stopped-pairs` of `TestOpenBugOverload` runs one network on one core, and is expected to fail.
