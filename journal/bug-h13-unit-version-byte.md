# H13: a damaged version byte kept a unit from starting

**Found by** a model tester of the unit.

**Symptom.** With both checkpoint files damaged, a quarter of random contents made the unit exit at every start and ask for a later release.

**Cause.** The second byte was read as a version, which no checksum covers.

**Fix.** A later release would write well-formed CBOR, to both files, in another layout. The unit now refuses only that, and a single file with a later version, and treats the rest as damage. `pending.bin` must be well-formed too before its version counts.

**Tests.** `TestDamagedVersionOfBothCheckpointsPreventsNoStart`, `TestCheckpointsOfALaterReleaseAreRefused`.

**Cost.** None. A missing copy together with a flip of exactly the version in the other file still looks like a later release.
