# G7: slow readers stopped a store's relaying

**Found by** a model tester of overload.

**Symptom.** After 33 slow downloads of a relayed blob, every relayed read got `overloaded`.

**Cause.** A response held the relay's 64 MiB, which all readers share, until its client had read it.

**Fix.** The relay's memory covers only the fetch. The response then counts toward the listener's limit, which evicts by address.

**Test.** `TestStalledReadersDoNotStopTheRelayOfBlobs`. **Cost.** None.
