# H14: outdated `bootstrap_peers` keep a restarted validator from voting

**Found by** a model tester of the operator's tools. After three listed peers had moved, a restart left the validator in `starting` for good.

**Cause.** Until the start had finished, the configured address of a key hid the roster's. The start needs four responses.

**Fix.** Either address may be the outdated one, so the link alternates between them until the start has finished.

**Test.** `TestOutdatedBootstrapAddressesDoNotPreventVoting`, which fails on 0.3.0.

**Cost.** Up to one failed dial before each working one, during the start.
