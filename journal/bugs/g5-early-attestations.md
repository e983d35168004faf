# G5: one store key and 28 units blocked all uploads

**Found by** a model tester of overload.

**Symptom.** A hostile store sent whole blobs to the holders, while their units sent the entry store one segment. No honest upload was admitted.

**Cause.** The holders attested at once, but the entry store can verify that only with the whole blob. Meanwhile it counted the
replica against the holder's windows, and afterwards the wait as the delay of the holder's disk.

**Fix.** An attestation of an incomplete upload ends the replica's backlog at once, and is no sample of the disk. It still counts
toward the certificate only after its verification.

**Test.** `TestAttestationsOfIncompleteUploadsTakeNoCreditFromHonestOnes`. **Cost.** None.
