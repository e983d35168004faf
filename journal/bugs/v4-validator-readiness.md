# V4: a validator whose votes reach nobody is ready

**Found by** a model tester of the operator's tools. Behind a closed port, validators answered `/readyz` with 200, and maintenance
of another depot then stalled the ledger.

**Cause.** Readiness counted the peers that the validator hears. Peers dial to receive, so that says nothing about who hears it.

**Fix.** A peer counts only if its heartbeat does not list this validator as stale. The reason names both counts. The validator
also serves the verdict to stores at `/v1/readiness`, for `status`.

**Test.** `TestValidatorThatNoPeerHearsIsNotReady`, which fails on 0.3.0.

**Cost.** Readiness follows one heartbeat later. A hostile peer can withhold its part, as it could by silence.

## `status`

A store knew only whether its validator's feed was connected. It now requests the validator's readiness every second and reports the reason, which `status` prints. While the ledger advances, that makes the depot `validator_not_ready`, the network degraded, and `--wait` fail. In a stall no validator is ready, so the health then blames none. Tests: `TestStoreReportsTheReadinessOfItsOwnValidator`, `TestNoValidatorIsBlamedForLackingAQuorumInAStall`, and a case of `TestVerdictNamesStateAndCause`. Each fails if its part of the fix is reverted.
