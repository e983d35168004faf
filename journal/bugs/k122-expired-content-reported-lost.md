# K122: a store reported expired content as lost

**Found by** the model tester of the store's fixes: a new store logged `content is lost` for 3 files, once. It was then reproduced in one process, in two ways, and the first also on real daemons by a model tester of the core.

**Causes.** All other stores denied having the content, rightly, because it had expired.

1. While a store lacks older blocks, it takes every older model for retained, so that it deletes none. It then reported the three files of an expired base model.
2. A store counts as current while its last block is recent, but it can still lack the block with the expiry. With lagging feeds, it reported 15 blobs.

**Fix.** After the denials, the store asks the others for their heights, waits until it has the greatest that three depots state, and applies the retention again. Two hostile depots
cannot raise that height. Content whose retention it cannot yet decide stays missing, not lost.

**Tests.** `TestExpiredModelIsNoLossWhileOlderBlocksAreMissing` and `TestExpiryThatTheLedgerOfAStoreLacksIsNoLoss` fail without the fix.

**Cost.** One status request to each store per newly lost file.
