# K43: a proposal that freed nothing spent the ballast

**Found by** a model tester of [the fix for an exhausted disk](bug-s5-exhausted-disk.md). After the disks had filled again, the second proposal never committed.

**Cause.** A released ballast returned only once the disk had twice its size free.

**Fix.** 15 s after the proposal was last pending, the store takes back what is left of the released space.

**Test.** `TestStoreStartsWithoutAFreeByteAndMakesSpaceForARetentionProposal`.

**Cost.** Each release on a disk without a free byte shrinks the ballast by what the daemons wrote and by 4 MiB, until the disk has space again.
