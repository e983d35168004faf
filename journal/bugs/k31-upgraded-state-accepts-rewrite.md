# K31: the state of 0.3.0 no longer protected its archive

**Found** by a model tester of the fix of the state directory for several archives. After the upgrade, a truncated or forked archive passed, and became the checkpoint of its location.

**Cause.** The new subdirectory started without a checkpoint, and the one of 0.3.0 was compared only if a proof happened to exist.

**Fix.** The checkpoint in the root always needs a proof, from the archive or the depots. The archive must also have every round that the progress file of 0.3.0 records for its location.

**Test.** `TestEarlierStateDirectoryProtectsItsArchive`.

**Cost.** A copy that is older than the checkpoint of 0.3.0 needs the depots, or a new directory. 0.3.0 refused it.
