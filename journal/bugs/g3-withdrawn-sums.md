# G3, for depots: stalled downloads held the sums of past rounds

**Found by** a model, in the [review of the routes](../store-routes.md). It was not shown on running daemons.

**Symptom.** A hostile depot could keep 64 downloads open, each of another round's sum: 512 MB at full size.

**Cause.** A response kept its sum after the store had withdrawn it, and nothing counted that.

**Fix.** A withdrawn sum counts toward the listener's memory limit, as an evicted patch does.

**Test.** `TestStalledDownloadsOfWithdrawnSumsHoldBoundedMemory`. **Cost.** None.
