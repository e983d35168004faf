# T10: behavior without a test (closed in part)

**Found by** a model, in the [promise check](../promise-check.md). None of these is a known fault.

| Gap | State |
| --- | --- |
| Connection reuse of attestation streams | `TestAttestationStreamsKeepTheirConnections`: 336 streams use 42 connections, and 336 without the mechanism. |
| Their oversized frames | `TestOversizedAttestationIsRefusedBeforeItsContent`, which fails with a higher limit. |
| Full-size and overload scenarios | `catchup`, `compact/hostile`, `compact/short-period` and [six overload scenarios](t2-scenarios-fail-their-checks.md) ran to the end of their audits. |
| The history checker on VRF proofs and proposal authority | Its rules `seed` and `authority` check both in every scenario. `TestSeedsAndProposalsOfEveryVersionPass`, `TestWrongSeedIsDetected` and `TestProposalWithoutAuthorityIsDetected` cover them. It shares the VRF library with the product. |
| That checker on models above 1 MiB | Not done. The Go audit of every scenario recomputes them. |
| Real torn writes | Not done. The model check tears the writes of the vote log, and tests truncate the other files. |
| Attacks on a sliced model of 2M parameters; slices beyond 100 rounds | Not done. Such runs [need a GPU](../sliced-updates.md). |
| A million simulation seeds on this release | Only seeds 3,000,000 to 3,029,999 ran, shortly before the release. All passed. |
