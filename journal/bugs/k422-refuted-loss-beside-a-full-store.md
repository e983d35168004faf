# K422: a full store never withdrew a loss, and a withdrawn loss completed a handover

**Found by** a model developer, while writing a test for [K260](k260-ready-without-blobs-of-a-sibling.md). A model tester of recent changes showed the first part on real daemons. A blob of a full store was only on a former store, which was down and then returned.

1. The full store went on reporting the blob as lost, and its handover never completed. Its fetches failed for lack of space before they asked anyone.
2. With that repaired, the handover was complete as soon as the former store claimed the blob, although its download failed. The cursor had passed the blob as lost, and nothing else awaited it.

**Fix.** A full store asks again for what it reports as lost. Withdrawing the loss of a blob moves the cursor back to its round.

Its model tester showed the first part again with 140 updates per round: 16 failures for lack of space ended the check before it reached the lost blobs. That also kept a full store from handing over the blobs of such a round.
These failures now end only the tasks that need space. A second model tester found that each withdrawal still counted as a failure, so that a check made only about 22
(`TestFullStoreWithdrawsAllCuredLossesOfARoundInOneCheck`).

**Tests.** `TestHandoverAwaitsABlobOfAFullStoreThatIsOnlyOnTheFormerStore` fails without either part, and `TestFullStoreWithdrawsALossAndHandsBlobsOverInALargeRound` without the last change.

**Cost.** A full store with losses sends the `HEAD` requests that a store with space sends.
