# R21: a `learning_rate` of 1e-20 voided every round

**Found by** a model tester of the core.

**Symptom.** The value was accepted, and no unit had an update to send.

**Cause.** The only lower limit was zero, and `devnet` did not check the text at all.

**Fix.** `devnet` checks it as proposals do, and the limit is 1e-8. With one step, 1e-9 gave an update of zero on a synthetic stop, and with 192 steps 1e-10 did.

**Test.** `TestInvalidRequestsAreRefused`, `TestDevnetRefusesAConfigThatTheBuiltInTrainerRefuses`.

**Cost.** A network with a lower rate needs a `parameters` proposal before its units are upgraded.
