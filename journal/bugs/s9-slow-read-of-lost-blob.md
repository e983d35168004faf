# S9: the read of a lost blob took hours to fail

**Found** by a model tester of 0.2.0, who measured 10.5 minutes beside hostile depots. A test in virtual time showed more in 0.3.0: 10 h 22 min, if six depots lack the blob and the seventh lists 16 silent stores.

**Cause.** Each store of a depot got its own timeout, and those that had timed out were asked again for as long as a sibling was untried.

**Fix.** A depot is asked no more once its failed requests for the blob have taken two timeouts, unless the retry policy repeats that store. The same read fails after 1 min. Other reads take 5 min 5 s in that case, one timeout per store.

**Still open.** A depot that keeps sending 32 KiB per 30 s prolongs a failing read: 13 min 20 s for a blob of 1 MB in the test, and by calculation a minute for the default 42 KB. No shorter limit is safe. Within the fault model, six depots may deny a blob (two liars, two empty disks, two that never held it), and the only honest holder may be on a saturated link. The reader cannot tell it from a hostile depot before the last byte, and giving up would report a saved update as unavailable.

**Test.** `TestSilentStoresOfOneDepotDoNotProlongTheReadOfALostBlob`. `TestReadOfALostBlobEndsBesideASlowDepot` is expected to fail.

**Cost.** If two stores of a depot are silent, a read does not try its third.
