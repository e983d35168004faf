# R8: failed views grow messages and the vote log without bound

**Found by** a model reviewer, in one process. With three clocks a year ahead, every proposal is refused at once. The vote log grew by
150 MB a minute, and from view 7,091 proposals exceeded the message limit, so correcting the clocks no longer helped.

**Cause.** Nothing limited the rate of views. Each proposal held a certificate of every failed view and was recorded with them, which
is quadratic, and a stalled validator repeated all of them four times a second.

**Fix.**

- Records and memory hold proposals without their timeout certificates.
- A proposal attaches at most 1,024 certificates. Beyond that it holds the last 16, and the recipient checks that it has the others itself, so
  the condition for a vote is the same.
- Each peer is sent the 16 certificates after its own view.
- From view 129, a view lasts at least a time that grows to one minute, and new blocks are small. Earlier views stay
  fast, because the widening bound on block times needs about 75 views to get past three clocks that are a day off.

Growth is now at most 1,440 small views a day. Forgetting the blocks of failed views would bound it fully, but a prepare certificate
that turns up later needs its block.

**Tests.** `TestThreeClocksAYearAheadBoundTheVoteLogAndRoundsResumeOnceCorrected` (0.3.0 writes 25 MB in 5 s),
`TestProposalAfterManyViewsIsSmallAndAcceptedOnlyWithEveryTimeout`, `TestStalledValidatorRepeatsOnlyTheTimeoutsThatAPeerNeedsNext` and
`TestLateViewsDoNotFailAtOnce`. All fail on 0.3.0.

**Cost.** After a long stall, the chain resumes up to a minute per failed view later. Three clocks that are more than about a week off now
stall the chain until they are corrected, where it earlier crawled. Validators of 0.3.0 refuse a proposal after more than 1,024 failed views.
