# S5: no free byte kept the retention proposal from committing

**Found by** earlier fault runs, which filled disks only to the reserve and recorded the rest as open.

**Cause.** The validator and other programs can use the reserve up. Neither daemon can then open its database, so with three such depots nothing commits, and no store would run to apply it.

**Fix.** A store allocates a `ballast` file of an eighth of the reserve. Below the ledger's floor, it deletes the file to start, and allocates it again at once; and it deletes it while it holds a valid `retention` proposal, or an `endpoints` proposal of its own depot. The validator on that disk, which its service manager restarts, then has space to commit. Releasing the space as soon as the disk is full was rejected: the validator would use it up before an operator reacts.

**Test.** `TestStoreStartsWithoutAFreeByteAndMakesSpaceForARetentionProposal`.

**Cost.** 64 MiB per store. A validator on a disk of its own still needs that disk enlarged, since no proposal shrinks the ledger.
