# V11: a full store served a corrupt replica

**Found by** a model tester of storage. Every whole read of the blob failed, and a range got wrong bytes.

**Cause.** A store relayed only a replica that it could not open, verified only reads from the start, and had no space for a repair.

**Fix.** The public path compares the replica with its checksum before the response, and relays the blob if that fails. The store remembers corrupt replicas: they count as missing until they are repaired, and peers are told that it has none.

**Test.** `TestFullStoreRelaysACorruptReplicaAndCountsItAsMissing`.

**Cost.** A second read from the page cache and a CRC-32 for each public read. A range or `HEAD` counts as the whole blob toward the client's rate.
