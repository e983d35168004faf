# K423: leads on stores that need no change

**Found by** model testers, by reading.

| Lead | Reason |
| --- | --- |
| A kill between the writes of `repair-progress` and `repair-progress-id` makes the directory count as a copy | True, and safe. The identifier includes the change time that the rename sets, so it cannot be written first, and an old one beside a new file is exactly what a partial restore leaves. The store checks all rounds again, and takes uploads meanwhile. It stays unready only while a sibling is down too, and names that. `TestStoreThatWasKilledBeforeSavingItsProgressIDCountsAsACopy` shows it. |
| A store that loses its ledger sees old removals again, and awaits its siblings | Since K421 it ignores the removals up to the height that it has saved. If it resumes from a ledger snapshot, that dates them later, and it does await its siblings. |
| Content that is lost everywhere keeps a restarted store unready while another store is down | That store may have the content, so it is missing and not lost. The upgrade runbook asks for all depots to run. |
| In a stall, a rebuilt store could take its siblings' blobs for confirmed at an old height | That needed [K424](k424-recovering-validator-confirms-an-old-block.md). |
| `status` counts a depot with a full store as unhealthy, although its sibling takes the uploads | The verdict is `degraded`, and names the full disks. Those stores need attention: they repair nothing, and will run out of space for models. |
| Each restart confirms all rounds again | That runs in the background. Only a handover awaits it, because the losses that it passes are not saved. |
| A forwarding store passes anonymous requests on under its store key | Its own limits per address apply first, and it holds at most 64 requests to the successor. It forwards only heads, proofs, summaries and objects, which are public. |
| A sibling covers a store that is rebuilt on a full disk only at its next scrubbing pass | Fixed with K260: `TestStoreFetchesTheBlobsOfASiblingThatIsRebuiltOnAFullDisk`. |
| An expiring round gives a full store room while its sibling is rebuilt | Since K260, the confirmation does not depend on anyone's space. |

The other leads of those testers are [K268](k268-starting-validator-confirms-an-old-block.md) and [K269](k269-states-of-former-stores-accumulate.md).
