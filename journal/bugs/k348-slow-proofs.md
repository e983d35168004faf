# K348: a hostile store delayed every round and receipt with slow proofs

**Found** by a model tester of hostile stores, also in 0.3.0. A store answered the long poll first, with a valid head but no consistency proof. It refused that proof slowly, and served the header proof slowly. Each round began 3.6 failover timeouts late, without a penalty. With 16 such stores, a unit that started during an outage tried them all before it asked an honest store again.

**Cause.** The source of a single head or receipt was its only prover. After a failed proof, the next store of the same depot was asked.

**Fix.** A proof verifies itself, so two other depots stand by, and are asked once the first is late. A depot whose head could not be linked is not asked again in that pass.

**Test.** `TestSlowProofsOfTwoDepotsDelayNoRoundOrReceipt` and `TestManyStoresThatRefuseProofsDoNotProlongAFailingSync`.

**Cost.** Up to two further requests, only if a separate proof is needed and late.
