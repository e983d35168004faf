# K423: leads on stores that need no change

**Found by** model testers, by reading.

| Lead | Reason |
| --- | --- |
| A kill between the writes of `repair-progress` and `repair-progress-id` makes the directory count as a copy | True, and safe. The identifier includes the change time that the rename sets, so it cannot be written first, and an old one beside a new file is exactly what a partial restore leaves. The store checks all rounds again, and takes uploads meanwhile. It stays unready only while a sibling is down too, and names that. `TestStoreThatWasKilledBeforeSavingItsProgressIDCountsAsACopy` shows it. |
| A store that replays a rebuilt ledger sees old removals, and awaits its siblings | A store that has lost its ledger cannot vouch for its disk either. |
| Each restart confirms all rounds again | That runs in the background. Only a handover awaits it, because the losses that it passes are not saved. |
| A forwarding store passes anonymous requests on under its store key | Its own limits per address apply first, and it holds at most 64 requests to the successor. It forwards only heads, proofs, summaries and objects, which are public. |
| A sibling covers a store that is rebuilt on a full disk only at its next scrubbing pass | Fixed with K260: `TestStoreFetchesTheBlobsOfASiblingThatIsRebuiltOnAFullDisk`. |
| An expiring round gives a full store room while its sibling is rebuilt | Since K260, the confirmation does not depend on anyone's space. |

The other leads of those testers are [K268](bug-k268-starting-validator-confirms-an-old-block.md) and [K269](bug-k269-states-of-former-stores-accumulate.md).
