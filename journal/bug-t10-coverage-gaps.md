# T10: behavior without a test (closed in part)

**Found by** a model, in the [promise check](promise-check.md). None of these is a known fault.

| Gap | State |
| --- | --- |
| Connection reuse of attestation streams | `TestAttestationStreamsKeepTheirConnections`: 336 streams use 42 connections, and 336 without the mechanism. |
| Their oversized frames | `TestOversizedAttestationIsRefusedBeforeItsContent`, which fails with a higher limit. |
| Full-size and overload scenarios | `catchup`, `compact/hostile`, `compact/short-period` and [six overload scenarios](bug-t2-scenarios-fail-their-checks.md) ran to the end of their audits. |
| The history checker on models above 1 MiB, VRF proofs and proposal authority | Not done. The Go audit of every scenario checks all three; the independent checker does not. |
| Real torn writes; attacks on a sliced model of 2M parameters; slices beyond 100 rounds; a million simulation seeds | Not done |
