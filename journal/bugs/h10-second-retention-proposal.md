# H10: full stores refused a second retention proposal

**Found by** a model tester of storage. With all seven below the ledger's floor, a first proposal freed too little. The next got the same sequence number, and `--sequence 2` was out of order.

**Cause.** Stores checked proposals against their stored blocks, and `proposal create` saw only those.

**Fix.** Stores check against the latest verified block, and report its round and sequence numbers in their status. If the served head is old, `proposal create` takes the values that three depots confirm, for the expiry round and for the sequence of `retention` and `endpoints`.

**Tests.** `TestStoreWithoutSpaceForTheLedgerAcceptsASecondProposal`, `TestTwoDepotsCannotRaiseTheUnstoredSequence`.

**Cost.** One status request per store in `proposal create` while the head is over 5 s old.
