# V14: a proposal outlived its expiry

**Found by** a model tester of the operator's tools.

**Symptom.** An `endpoints` proposal with `--expires-after 14s` committed after 30 s, once the period had grown from 2 s to 1m.

**Cause.** The signed expiry is a round number, which `proposal create` computes with one period.

**Fix.** The file also records the time, and `show` and `submit` refuse it afterwards (`TestProposalExpiresInTimeAfterALongerPeriod`).

**Still open.** The field is not signed, so a holder of the signed file can delete it or post the proposal directly. No round
number is right for every later period, so the ledger can only refuse it with a signed expiry time, which is a new protocol
version. `TestLedgerRefusesAnExpiredProposalAfterALongerPeriod` is expected to fail until then.
