# K261: a full store counted as lost, and blocked the handover of its sibling

**Found by** a model tester of late changes. Beside six full stores with siblings, nobody replaced the replicas of a lost depot. After the sibling of a full store was replaced, `status` never reported a complete handover.

**Cause.** Both rules took a full store for the only place of its blobs. Probes asked it alone, so each full store was declared lost, and a store that finds all other depots lost assumes that it is cut off itself.
The handover awaited blobs that the full store had no space for.

**Fix.** A probe of a store that states that it is full also asks its live siblings. A full store completes its part of a handover once [the cursor](k260-ready-without-blobs-of-a-sibling.md) has found each blob at some store of the depot.

**Tests.** `TestFullStoreIsNotLostWhileItsSiblingHoldsItsBlobs` and `TestHandoverBesideAFullStoreIsCompleteOnceTheDepotHasEachBlob` fail without the fix.

**Cost.** A second request in such a probe, within the same timeout.
