# S1: unrecorded votes of two validators and one lost disk stall the chain for good

**Found by** the generated scenario 960024, which stalled in 5 of 11 runs after all its faults had ended.

**Cause.** Two hostile validators signed votes that their own logs lacked. A new key then sent them its first restart response, with
those votes. They took that as proof of an old disk, although they had been running for dozens of blocks, and discarded their
signing records. With the restored validator, three abstained.

**Fix.** An old disk can lack only votes from before the start. The restart rule already computes a height above which there are none:
five intact responses at most at M, and block M+2 of the same set. A voting validator now computes it too, and from then on ignores such
evidence. A later unrecorded vote means that someone else signs with the key, and abstaining would not stop them. No validator votes earlier than before.

**Tests.** `TestUnrecordedVotesOfRunningValidatorsDoNotStallARecovery` and `TestUnrecordedVoteStopsVotingOnlyIfItCanPrecedeTheStart`,
which fail on 0.3.0. The model check of this rule found [K127](k127-evidence-ignored-early.md).

**Cost.** None.

## What remains, and why

If the two validators restart while their unrecorded votes are recent, they cannot be told from restored backups, and three abstain
again. No rule can end that by itself. Call the three X, Y and Z, and the others A to D:

| History | Height h |
| --- | --- |
| 1 | Nothing is committed. A to D are honest. |
| 2 | A and B are Byzantine. With X, Y and Z, they committed a block and gave a unit its receipt. C and D saw none of it. Then X, Y and Z lost those votes. A and B now act as in history 1. |

C, D, X, Y and Z see the same in both. A rule that commits a block in history 1 forks history 2, which is inside the fault model. Only
operators can know which it is, so `depot force-voting` stays the remedy. `TestLostDiskBesideTwoValidatorsThatRestartAfterUnrecordedVotes` is expected to fail.
