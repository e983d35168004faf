# K106: during a tolerated clock step, no proposal of version 4 committed

**Found by** a model tester of [the fix of V14](v14-proposal-lifetime.md), which caused it. All clocks stepped 30 days ahead; rounds continued, but `submit` timed out.

**Cause.** The filter in front of a validator's pool compared the expiry time with the raw wall clock, which the engine was ignoring.

**Fix.** In that filter and at stores, only the time of the last block expires a proposal. The engine still checks it against the time of the next.

**Test.** `TestClockThatIsAheadExpiresNoProposal`. **Cost.** During a stall, a store accepts an expired proposal, and drops it at the next block.
