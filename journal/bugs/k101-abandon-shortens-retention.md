# K101: `abandon` shortened a retention

**Found by** a model that read the fix of D1; reproduced in the test below.

**Symptom.** Under a retention of 2min, updates were deleted earlier in two cases: a long round was abandoned between
shorter ones, or rounds with updates were abandoned after a void round.

**Cause.** `proposal create` assumed that the current round lasts its whole period and counts. And the ledger counted an abandoned
round toward the expiry of earlier void rounds, however short it was.

**Fix.** The command assumes the shorter of the current and the next period. From [protocol version 4](../version-4-rules.md), an
abandoned round does not count. Earlier versions keep that second case, which affects only the updates of void rounds,
and is an expected failure of the first test.

**Tests.** `TestAbandonmentDoesNotShortenARetention`, and `TestNoSequenceOfProposalsDeletesContentBelowItsDuration`, which now abandons rounds.

**Cost.** A retention that is proposed beside a shorter period can keep up to one old period more.
