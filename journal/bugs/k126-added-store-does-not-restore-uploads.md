# K126: an added store did not restore uploads

**Found by** a model tester of the operator's tools. Model files had filled seven disks, and each depot added an empty store. Rounds stayed void until the full stores were stopped.

**Cause.** An entry store passed over the responsible store of a depot only if that was down. Each depot thus refused half of the blobs, and few reached five.

**Fix.** A store's answer to a probe says whether it is full, and an entry store then selects its sibling. The sibling keeps such blobs without retrying their handover,
which would have made it unready after 4,096 rounds. Scrubbing hands them over once the responsible store has space.

**Test.** `TestSiblingKeepsTheBlobsOfAFullStoreUntilItHasSpace` fails without the fix.

**Cost.** One `statfs` per probe. The full store counts these blobs as missing, and other depots may copy them as they do for a lost store. Stores of 0.3.0 neither send nor read the header.
