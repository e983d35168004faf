# K102: `submit` said both "not submitted" and "may still commit"

**Found by** a model tester of [the fix of R21](r21-submit-reports-failure-of-committed-proposal.md), which caused it.

**Cause.** That fix added its note to every failure of `SubmitProposal`. If too few depots attest the model of a rollback or
replacement, they have received only three signatures, so nothing can commit.

**Fix.** Such an error matches `client.ErrNotSubmitted`, and the command adds no note to it.

**Test.** `TestFailedSubmissionStatesWhetherTheProposalCanCommit`. **Cost.** None.
