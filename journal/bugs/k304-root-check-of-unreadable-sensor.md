# K304: `unit check` as root passed a unit that could not read its sensor file

**Found by** a model tester of the operator's tools.

**Cause.** The check read the file with the caller's rights.

**Fix.** Root also tests the access as the owner of the data directory, with that user's groups.

**Tests.** `TestRootChecksThatTheUserOfAUnitCanReadItsSensorFile` fails if the access is tested as root. It does not notice if the command ignores the result; `TestUnitCheckOfRootFailsIfTheUserOfTheUnitCannotReadItsSensorFile` does. Both mutations were run.

**Cost.** Groups that only the service manager grants are unknown, so such a unit must be checked as its own user.
