# V14: a proposal outlived its expiry

**Found by** a model tester of the operator's tools.

**Symptom.** An `endpoints` proposal with `--expires-after 14s` committed after 30 s, once the period had grown from 2 s to 1m.
A shorter period likewise ended a proposal early.

**Cause.** The signed expiry was a round number, which `proposal create` computed with one period. No number is right for every later period.

**Fix.** From [protocol version 4](../version-4-rules.md), the proposal signs a block time, which the chain and both auditors enforce. In
every version, the file also records the time, and `show` and `submit` refuse it afterwards.

**Tests.** `TestLedgerRefusesAnExpiredProposalAfterALongerPeriod`, `TestProposalKeepsItsLifetimeAfterAShorterPeriod`,
`TestExpiryTimeIsEnforcedAndNeedsVersion4`, `TestProposalExpiresInTimeAfterALongerPeriod`,
`TestShowRefusesAProposalAtItsSignedExpiryWithoutANewBlock` and Python's `test_expiry.py`.

**Cost.** A protocol upgrade. The rules of earlier versions never change, so the first test is expected to fail in version 3.
