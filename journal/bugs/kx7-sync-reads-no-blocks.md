# KX7: a sync accepts a forgery that five validators sign after its checkpoint

**Found** by a model reviewer, who compared the fourth guarantee with the light client. It needs five hostile validators, three more than the fault model allows.

**Cause.** `sync` and units verify heads, summaries and consistency proofs, and read no blocks. A forged entry in a new block changes none of these in a way that they can check.

**Why it stays open.** One forged entry may be anywhere among the 1,400 of a round, so a client finds it with certainty only by reading all of them, and a replay only with the manifests of the window. That is `audit --ledger-only`: about 1 MB a round instead of 300 B, or 8.6 GB a month for a unit that now uses 0.4 GB. The 5,000 units of a morning would fetch 500 GB for 100 rounds. A random sample of k entries finds one forgery with a probability of only k/1,400. A succinct proof of validity would need a new protocol version and a proof system for Ed25519.

`fedledger audit --ledger-only --state DIR` gives the full guarantee to any client that can afford it, from the same checkpoint.

**Test.** `TestSyncDetectsAForgeryThatFiveValidatorsSignAfterItsCheckpoint` is expected to fail. `TestSyncDetectsForgeryBeforeItsCheckpointAndAuditAfterIt` covers what holds.
