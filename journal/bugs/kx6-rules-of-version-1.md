# KX6: in version 1, a model commits without its file, and two depots choose samples (open)

**Found by** a model, in the reviews of the [handover](../handover.md) and the [seed](../seed.md).

**Cause.** A replacement needs no attestation, and the depot that opens a round supplies its seed.

**Why it stays.** Version 2 changes both rules, and those of version 1 never change. A committed replacement can now [be staged again](v19-replacement-resubmission.md).
`TestModelThatNoDepotHoldsIsRefusedInVersion1` and `TestOpenerCannotChooseTheSampleInVersion1` are expected to fail.
