# K127: a restored validator could ignore evidence of a forgotten vote

**Found by** the model check, once it covered the rule that fixed [S1](s1-unrecorded-votes-stall.md). It was not shown on real daemons.

**History.** A validator starts from a backup without `mark-restored`, below a key change. An honest peer responds while it is behind. It then stores the change, the retired key leaks,
and that key and the hostile validators respond with a low height. The validator takes an old block for one that is new since its start. It then ignores a peer that shows its forgotten vote
at a later height, and can vote there again.

**Cause.** A recovery confirms its height with a second round of requests, for exactly this reason. The rule for voting validators used the first round alone.

**Fix.** Both use the same code, with both rounds. A validator that discards its signing record also discards that height, because it may have voted above it since.

**Tests.** The last row of `TestUnrecordedVoteStopsVotingOnlyIfItCanPrecedeTheStart` fails without the fix. `TestEachPartOfTheEvidenceRuleIsNeeded` finds the history in the model,
and `TestRestoredKeyIgnoresEvidenceOnlyAboveItsForgottenVotes` finds none with the fix.

**Cost.** One more request to each peer, two blocks after a start. Until five intact peers have answered it, an unrecorded vote still stops the validator.
