# H6: restarted full stores blocked all expiry

**Found by** a model tester of storage. After three full stores restarted, a shorter retention deleted nothing at any depot.

**Cause.** Blobs expire only once five depots attest a stored model of that round or a later one. The attested round was in memory, and rose only with the current model, for which a full store has no space.

**Fix.** A store that cannot get the current model searches the summaries for the newest model that is intact on its disk, and attests that. The deletion up to that round makes space for the current model. An attestation is also withdrawn while its files are absent.

**Test.** `TestRestartedFullStoresAttestTheModelsThatTheyHave`.

**Cost.** Three `stat` calls per attestation.
