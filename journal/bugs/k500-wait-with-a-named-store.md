# K500: `status --wait --store` succeeded before a handover had begun

**Found by** a model tester of the operator's tools. After `replace-depot`, the new store was down and had no blob. `status --wait` with three `--store` flags printed "Healthy" and exited with 0, which tells the operator to discard the old disk.

**Cause.** With `--store`, the command asked only the named stores. They have no depot index, so it found no handover to await.

**Fix.** With `--wait`, the named stores only provide the verified roster, and the command then waits as it does without them.

**Test.** `TestWaitAsksEveryStoreOfTheRosterBesideANamedOne`

**Cost.** `--wait` needs a route to the depots. Behind a cache alone it exits with 3.
