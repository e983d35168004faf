# W9: three hostile depots could make a unit report a saved update as late

**Found by** the developers of [the closing rule](../closing.md). It is outside the fault model of two depots. **Fixed from protocol version 4.**

**Symptom.** Three depots denied the update before an honest one served its receipt. The update stayed saved, but the unit logged `no update saved` and kept no receipt.

**Cause.** Nothing short proved that a round lacks an update, so three denials stood for a proof.

| Option | Verdict |
| --- | --- |
| Check the manifest | It took 37 s at 0.04 Mbit/s, for every late unit |
| Five denials, or the manifest after a timeout | Two more handshakes for each late unit, when stores are overloaded. Not built. |
| A root of the units in every state | Each head grows, and proves only the latest round. Not built. |
| **A root in the state of the closing block only** | Chosen |

**Fix.** That state commits to the tree of the gaps between the units that have updates, so one leaf proves an absence. A block that skips round numbers names the round before them. A store sends that header with its denial, and one valid proof ends the submission.

**Cost.** The closing block hashes one leaf per update, and adds about 40 bytes to one state. A store keeps four trees. A late unit gets a second header and a path, but needs one depot instead of three.

**Open before version 4,** whose blocks cannot change. A round that closed before the upgrade still needs three denials, and the proof shows that it did.

**Tests.** `TestThreeHostileDepotsCannotDenyASavedUpdate`, which is expected to fail in version 3; `TestSixHostileDepotsCannotReuseAProofOfAbsence`; and `TestProofsOfAbsenceAreCompleteAndSound`, which tries every proof of random ledgers against every saved update.
