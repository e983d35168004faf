# K245: `submit` reported a refusal of an `endpoints` change that then committed

**Found by** a model tester of the fix of [K240](k240-waiting-proposals-undo-each-other.md), which caused it.

**Cause.** A key rotation that keeps the endpoints blocks the change only until its round ends. A store that was paused, or had not checked its queue again, then sent it once more.

**Fix.** That refusal has its own code, `proposal_out_of_order`. `submit` keeps waiting and sends the proposal after each block, so it commits after the rotation or is refused for good. Block validity is unchanged.

If the endpoints later return to the signed value, a store that kept the proposal can still have it committed until it expires. It then undoes nothing that its signers have not seen.

**Test.** `TestSubmitReportsThatAReplacementHasInvalidatedItsWaitingProposal`. **Cost.** That `submit` lasts until the round ends, or until its timeout.
