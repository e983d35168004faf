# K604: a moved store completed its handover without asking its old server

**Found by** a model tester of the fix of [K600](k600-handover-ignores-an-earlier-removal.md), on real daemons.

1. A successor that ran before its proposal recorded as lost the blobs that only its predecessor had. The handover was then complete at once, and 24 of 24 saved updates were unreadable without the old server.
2. A regression of K600: after the loss of a blob, a store that was discarded before that round kept each later handover incomplete.

**Causes.** The empty list of former stores counted as a denial, which stayed valid after the removal. Earlier former stores were asked about rounds in which they were not listed.

**Fix.** A denial records the list of former stores that gave it, and counts only while that list is current. This also covers a list that was incomplete because of a gap or of unstored blocks. The stores of earlier removals are not asked for blobs of later rounds.

A retired key whose address a later store has taken can never answer. It is still awaited, because that store may have a new disk.

**Tests.** `TestLossThatIsFoundBeforeAMoveAwaitsTheFormerStore` and `TestHandoverDoesNotAwaitADiscardedStoreForALaterBlob` fail without the fix.

**Cost.** While content is lost, a handover completes up to a minute later, when the stores are asked again.
