# R18: a validator that catches up receives the ledger several times

**Found by** a model tester, as a lead. It reproduced: at 10 Mbit/s, a validator received 19.0 MB for 1.9 MB of entries.

**Cause.** A sync request expired after 250 ms, also while its response was arriving, and went to the next peer. All
responses then shared the link.

**Fix.** Arriving bytes postpone the expiry, by at most 2 s, and not for a peer whose previous request expired, so a hostile
peer gains that time only after it has supplied a block. A sender drops queued blocks once the peer reports their height.

**Test.** `TestCatchUpOnThinLinksReceivesEachBlockAboutOnce`, which fails on 0.3.0.

**Cost.** A hostile peer can delay a catch-up by 2 s for each response that it has served properly.

## The second half of the lead: 8 KiB/s per peer

A peer's budget exempts each recent block once. A validator that had synced any later block from that peer, as all do in
ordinary operation, therefore rebuilt a ledger below the snapshot threshold at 8 KiB/s per peer after the burst. The exemption is now
renewed once a day when a peer goes back and has spent half its burst. `TestRecentBlocksAreExemptAgainForOneRebuildPerDay` fails on 0.3.0.
A hostile peer gains one more copy of the last 16,384 blocks per day.

Blocks older than those come at 8 KiB/s per peer, so a long ledger needs a snapshot. With only `bootstrap_peers`, a validator knew no working store to get
one from. It now asks those peers for the stores of their own depots. `TestValidatorWithAnOutdatedRosterFindsTheStoreOfABootstrapPeer` fails on 0.3.0.

A store that catches up still reads three feeds, so it may receive each block up to three times. That is its protection against two hostile validators.

On real daemons, a validator that had caught up once lost `ledger/` and reached no store. It had all 231 blocks, 40 MB, from its peers after 5 s (one run).
