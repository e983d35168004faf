# V22: unexplained block signers, and search omitted results

**Found** by a model tester of the explorer, in a browser. The block page and `audit` named different signers. With the loaded name "Cricket Ground, Stand 3", `round 3` found only that stop. The hash of a block, manifest or proposal gave "Nothing matches".

**Cause.** Only the round page said that any five votes suffice. A text that matches a private name is not sent to the store, which alone resolved numbers. The store did not search those hashes.

**Fix.** The block page has the note. The browser resolves the numbers of rounds, blocks and depots itself. The store indexes manifests and proposals, and scans block hashes together with the updates.

**Test.** `TestSearchFindsBlocksManifestsAndProposals`, and `checkPrivateNames` in the browser test.

**Cost.** 16 bytes of memory per round. A search for an unknown hash also reads up to 144,000 block hashes.
