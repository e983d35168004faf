# The restart rule across key changes

## Problem

A directed test forked the ledger with two Byzantine depots, one key change and one wiped validator.
The wiped one took M from five responses of the outgoing set: two Byzantine, the retired key and two
that lagged. It abstained through M+2 and then voted at heights of the new set for a second time. The
proof of "M+2" intersects the responders with the signers of block M+2, and silently assumed one set.

## Options

| Option | Assessment |
| --- | --- |
| Recover again if a key change falls within the abstention | Fixes the case. But the stored bound is then provisional, a restart must know that, and a snapshot can skip the change. Not built. |
| Five responses of both the old and the new set | The old set may be gone, and the validator cannot know that a set is the last. Not built. |
| Accept a block if three of its signers responded low | Wrong: it shows that this certificate is new, not that no other one existed. |
| Store nothing until a block is applied that five responses *of its own set* prove to be new | Needs no case for key changes, and the set never comes from the start state. Chosen. |

## What was still wrong

The first version of the fix passed the reproduction. While writing the leak step of the exhaustive
model, a third false response turned up: two honest validators respond while they lag, catch up, and only
then the retired key leaks and responds too. Expiring responses would make safety depend on time. A
second round with a new nonce needs no clock: if five of the set still state an old height, one of them
is honest, so the key had not leaked during the first round. It costs one round trip. The model finds
a fork without it.

Three hostile keys of a past set can still complete the commit certificate of an abandoned view, and stall
a depot that replays it. Accepting a block only with its child would close that, but a rebuilt validator
must accept the last block of a stalled chain. It is outside the fault model and documented. In both the
simulation and the model, a leaked key therefore signs no commit vote.

## Making seeds find the fork

| Schedule | Forks of the old rule |
| --- | --- |
| Short partitions, and in a quarter of the seeds a lasting split with both Byzantine depots on each side; nodes change sides at random | 0 in 1,200 seeds |
| In a split, a voter is cut off after its commit vote as long as the rest keep a quorum, and disks are mostly lost late | 4 in 1,200, and 2 more double votes |

The fork needs an honest validator that signs the change and misses its commit. A timer almost never
hits those milliseconds. The first attempt also cut the voter off before its vote had left.

The new seeds found one more bug, in 2 of about 11,000. Validators whose clocks disagree refuse proposals at
once, so 60 views passed in a second and the timeout doubled nine times. One hostile leader then stalled
the chain after the clocks were right again. Waiting for the timer after a refusal would stall the chain
for as long as three clocks are wrong, so the timeout now grows only with views that used their timer.
One of the two seeds then still crawled at 64 views per block. Two validators held over a slow clock after
its correction, their time prevailed because only the lower bound widens, and that confirmed their
holdover for an hour. A block that took more than seven views now ends a holdover of a stable forward step.

Five reported forks were the simulation's own fault: the successor of a leaked key became a third
Byzantine depot.

After these fixes, seeds 1,000,000 to 1,999,999 passed on 200 cores in 11 minutes: 12,078,547 blocks,
2,756,195 proposals, 108,248 upgrades, 696,302 validator changes, 124,964 leaked keys and 1,733,051 lost
disks. Full progress came at most 13.4 s after the faults ended.

## The exhaustive models

All interleavings of three views have 3.7 million states with four validators. Ordering each run by view
leaves 1,396 states for seven validators and any number of views. In the restart model, responding at
the lowest possible height instead of at any time cut 622,399 states to 215,706. The old rule forks after
26 steps, among 717,136 states with seven validators. Dropping any one part of the new rule gives a
double vote, including taking the set from a snapshot. The new rule has none in the 4.3 million states of the
default bounds, nor in the 32 million more of `-large`.
