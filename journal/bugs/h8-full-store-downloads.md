# H8: a full store downloaded models endlessly

**Found by** a model tester of storage: 102 Mbit/s to one store of an idle network, and a recomputation about every second.

**Cause.** The space was checked after the download, and its error was taken for a model that no peer serves.

**Fix.** Every download and recomputation of a model checks the space first, and a full disk starts no recomputation.

**Test.** `TestFullStoreDownloadsNothing`. No cost.
