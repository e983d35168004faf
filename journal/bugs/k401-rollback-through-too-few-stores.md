# K401: a rollback through fewer than five `--store` flags failed without a cause

**Found by** a model tester of the commands, as a lead. The error ended with `1 of the required 5 depots hold the model: unavailable:`.

**Cause.** Five depots must attest the model, and only the named stores are asked. None had failed, so the error had nothing to quote.

**Fix.** The error and the manual say to name stores of five depots. The exit code was right, and is unchanged.

**Test.** `TestRollbackThroughTooFewNamedStoresNamesTheRemedy` fails without the fix. No cost.
