# K268: a rebuilt store could take its empty ledger for current

**Found by** a model tester of the core, by reading. A test in virtual time reproduced it.

**Cause.** In a stall, a store is current if three feeds are idle at its height, because one of them is honest. On a rebuilt server the honest one can be its own validator, which has no blocks yet.
Beside two hostile feeds, the store was then ready until it read a block elsewhere.

**Fix.** Idle feeds count only once the own validator has left the mode `starting`, which takes catching up with four peers.

**Test.** `TestIdleFeedOfAStartingValidatorDoesNotConfirmAnOldBlock` fails without the fix.

**Cost.** In a stall, a store is not ready while its restarted validator reaches fewer than four peers.
