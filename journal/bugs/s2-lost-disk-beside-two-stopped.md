# S2: a lost disk beside two stopped validators stalls the chain

**Found by** a generated scenario. Five honest validators are connected, but one abstains until two new blocks commit, which needs its
vote. docs/guarantees.md promised progress with "five validators that reach each other" (contradiction X2).

**No fix is possible.** Z has lost its disk, P and Q are silent, and A to D respond:

| History | Height h |
| --- | --- |
| 1 | P and Q are down, and nothing is committed. |
| 2 | A and B are Byzantine. With P, Q and Z, they committed a block. C and D saw none of it. Z lost its disk, and the messages of P and Q are delayed. A and B now act as in history 1. |

Z, C and D see the same in both. If Z votes, A, B, C, D and Z commit a second block in history 2, which has two Byzantine depots and one
lost disk. Waiting longer would make safety depend on delays.

Letting Z vote when all six others respond was considered. It does not help against two hostile validators, which need only stay silent.

The text of docs/guarantees.md now says that the five must vote. The stall ends by itself when P or Q returns.
`TestLostDiskBesideTwoStoppedValidators` is expected to fail.
