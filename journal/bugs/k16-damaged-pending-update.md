# K16: after damage to `pending.bin`, a saved update was logged as refused

**Found by** a model tester of the clients, in 2 of 2 runs.

**Symptom.** A unit was killed between its upload and the receipt, and one bit of `pending.bin` flipped. It then logged `no update saved ... refused` and kept no receipt, although the update counted.

**Cause.** The unit trained again, and the depots refused the second update as a duplicate. The client verified the receipt of the first one and dropped it.

**Fix.** A refusal as a duplicate fetches the receipt of the earlier update, with the mechanism of [K7](k7-lost-receipt.md).

**Test.** `TestDamagedPendingUpdateStillGetsItsReceipt`, which fails without the fix.

**Cost.** That of K7.
