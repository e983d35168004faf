# K243: `submit` waited for a proposal that could no longer commit

**Found by** a model tester of the operator's tools. An `abandon` lost the race with the end of its round; `submit` waited 120 s and then said "may still commit".

**Cause.** After the stores had accepted a proposal, the command looked only for its commit.

**Fix.** It fails once the verified blocks lack the proposal and have ended its round, passed its expiry, used its sequence number for another one, or retired a key that signed it. A second model tester found that last case. [K240](k240-waiting-proposals-undo-each-other.md) covers changed endpoints.

**Test.** `TestSubmitEndsOnceItsWaitingProposalCannotCommit`. **Cost.** None.
