# K304: `unit check` as root passed a unit that could not read its sensor file

**Found by** a model tester of the operator's tools.

**Cause.** The check read the file with the caller's rights.

**Fix.** Root also tests the access as the owner of the data directory, with that user's groups.

**Test.** `TestRootChecksThatTheUserOfAUnitCanReadItsSensorFile`.

**Cost.** Groups that only the service manager grants are unknown, so such a unit must be checked as its own user.
