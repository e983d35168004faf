# R21: `proposal submit` failed for a proposal that committed

**Found by** a model tester, once.

**Symptom.** The command exited with 3, and the proposal committed.

**Cause.** The submission fails unless three depots confirm it, but one depot that receives the proposal suffices for its commit.

**Fix.** After such a failure the command looks for the commit for 10 s. If it finds none, its error says that the proposal may
still commit.

**Test.** `TestProposalThatCommitsWithoutAnAcceptanceIsNotUnavailable`. **Cost.** A failed submission takes 10 s longer.
