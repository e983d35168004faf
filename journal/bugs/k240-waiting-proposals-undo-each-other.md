# K240: a `replace-depot` and an `endpoints` change that waited together undid each other

**Found by** a model tester of the fix of [K100](k100-replacement-undoes-endpoints.md), by reading; reproduced in the test below. **Fixed from protocol version 4.**

**Symptom.** Both were submitted during a stall, and both committed after it. An added store left the roster again, or a depot that had moved got its old addresses back.

**Cause.** The two authorities have separate sequence numbers, and only the commands compared a proposal with the endpoints that it overwrites. They cannot see a waiting proposal.

**Fix.** `create` signs the hash of those endpoints, and the ledger applies the checks of the commands to it. A replacement with another operator key has no such hash, so a stolen key still cannot block it. The waiting `submit` of the second proposal reports the refusal instead of a timeout. [K245](k245-postponed-proposal-reported-as-refused.md) has an exception.

**Cost.** 35 bytes in those proposals. Which blocks versions 1 to 3 accept cannot change; there, the depot's operator repairs the endpoints alone. A proposal that was signed before the upgrade has no such hash, and stays valid without the check: refusing it would void every signed proposal of those kinds at the upgrade.

**Tests.** `TestOnlyOneOfTwoWaitingChangesOfEndpointsCommits`, which is expected to fail in version 3, and `TestSubmitReportsThatAReplacementHasInvalidatedItsWaitingProposal`.
