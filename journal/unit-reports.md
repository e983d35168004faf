# Unit reports and newer versions

## Problem

An upgrade stops every unit on an older release and cannot be undone, yet nothing told the operators
what the fleet runs. A unit that fails to train sent nothing at all, so its cause was only in its log.

## Carrier

| Option | Verdict |
| --- | --- |
| A field of the envelope | Version 1 refuses it, and a failing unit sends no envelope |
| A header on each long poll | A signature in every round, seen only by the one depot that the unit polls |
| A request to every store | 7 to 28 handshakes, and a new or rebuilt store knows nothing for a day |
| A request to three depots, and stores fetch each other's changes | Chosen: 115 bytes, or 4.0 KB with three new connections |

A store verifies one signature per report, because it compares a copy with the stored report first.
The round number orders the reports, so the unit needs no clock and no stored counter. Stores of
release 0.1 refuse the request for weeks, so the retry interval doubles up to a day.

Units of release 0.1 are found through the ledger's index of updates by unit. That also exposes a
downgrade: updates continue, and reports do not.

## Readiness

Verifying the count would need all reports and about a hundred manifests. The median of at least five
depots lies between two honest counts and costs seven small requests. Ready and unready units each get
a median; two depots could move the ratio of ready to seen units further.

## Newer versions

A head of a later version may have another layout and other transitions, so a client cannot verify it.
It reported such a head as forged, and would have returned the stale head of a depot that missed the
upgrade. It now believes three depots, and names the third largest claim. Daemons need no such rule:
they apply the block that commits the upgrade before they meet the activation.

Reading the code for this found three more faults. A validator could sign a proposal of the activating
block under the old rules. A unit reset a checkpoint file of another layout as damaged, and replaced a
newer genesis file with its copy. One newer checkpoint file beside an intact copy is still repaired,
because it equals a flipped bit, and a view is returned only after both files are written.
