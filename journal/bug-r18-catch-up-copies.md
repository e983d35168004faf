# R18: a validator that catches up receives the ledger several times

**Found by** a model tester, as a lead. It reproduced: at 10 Mbit/s, a validator received 19.0 MB for 1.9 MB of entries.

**Cause.** A sync request expired after 250 ms, also while its response was arriving, and went to the next peer. All
responses then shared the link.

**Fix.** Arriving bytes postpone the expiry, by at most 2 s, and not for a peer whose previous request expired, so a hostile
peer gains that time only after it has supplied a block. A sender drops queued blocks once the peer reports their height.

**Test.** `TestCatchUpOnThinLinksReceivesEachBlockAboutOnce`, which fails on 0.3.0.

**Cost.** A hostile peer can delay a catch-up by 2 s for each response that it has served properly.
