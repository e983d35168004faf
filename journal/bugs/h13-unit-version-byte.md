# H13: a damaged version byte kept a unit from starting

**Found by** a model tester of the unit.

**Symptom.** With both checkpoint files damaged, a quarter of random contents made the unit exit at every start and ask for a later release.

**Cause.** The second byte was read as a version, which no checksum covers.

**Fix.** A later release would write well-formed CBOR in another layout. The unit now refuses only that, and treats the rest as damage. At first it also refused a single file with a later version in the current layout, so a missing copy beside one flipped bit still prevented the start. `pending.bin` must be well-formed too before its version counts.

**Tests.** `TestDamagedVersionOfBothCheckpointsPreventsNoStart`, `TestCheckpointsOfALaterReleaseAreRefused`. `TestUnknownVersionIsRefused` required the refusal of exactly that flip, and now also changes the layout.

**Cost.** None. A release that raises the version of this file must change its layout.
