# K43: a proposal that freed nothing spent the ballast

**Found by** a model tester of [the fix for an exhausted disk](s5-exhausted-disk.md). After the disks had filled again, the second proposal never committed.

**Cause.** A released ballast returned only once the disk had twice its size free.

**Fix.** 6 s after the proposal was last pending, the store takes back what is left of the released space. With a first choice of 15 s, the tester's filler still took it at five depots; a program that fills the disk within those seconds still can. That has no fix: the space must be free for the validator, which is another process, and such a program would also take what the proposal frees. The runbook says to stop it first (`TestBallastOutlastsAProgramThatRefillsTheDisk`, expected to fail).

**Test.** `TestStoreStartsWithoutAFreeByteAndMakesSpaceForARetentionProposal`.

**Cost.** Each release on a disk without a free byte shrinks the ballast by what the daemons wrote and by 4 MiB, until the disk has space again.
