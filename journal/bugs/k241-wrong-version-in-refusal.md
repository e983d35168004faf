# K241: a refusal named the wrong network version

**Found by** a model tester of version 4. An edited version 3 proposal with `expiry_time_ms` was refused in a version 4 network with "the network runs version 3".

**Cause.** One check served for the version of the network and for that of the proposal.

**Fix.** Each has its own message. The same proposals are refused. **Test.** `TestFieldOfALaterVersionIsRefusedWithTheVersionOfTheProposal`. **Cost.** None.
