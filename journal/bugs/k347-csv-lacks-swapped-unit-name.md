# K347: the explorer's CSV file lacked the private name of a swapped unit

**Found** by a model tester of the operator's tools, by reading.

**Cause.** The pages look up a private name by key and then by pseudonym. The download used only the key, which a swap changes.

**Fix.** Both use one lookup.

**Test.** `checkExportOfSwappedUnit` in `TestExternalExplorerAtFullSize`.

**Cost.** None.
