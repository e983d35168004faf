# K503: two runbooks failed with `--store`

**Found by** a model tester of the operator's tools. After all stores have moved, commands need `--store`. `proposal create time-offset` then failed with "fewer than 5 depots reported their time", and at full stores a second proposal had no valid sequence number.

**Cause.** As in [K500](k500-wait-with-a-named-store.md), the status of a named store belongs to no depot, so the medians of the clocks and the reports of full stores ignored it. The warning about depots that cannot follow an upgrade covered only the named stores.

**Fix.** Proposal commands also ask the stores of the verified roster, over pinned TLS (`Client.GetDepotStatuses`). They do not if every `--store` is a directory.

**Test.** `TestProposalsAskTheRosterBesideANamedStore`

**Cost.** Behind a cache without a route to the depots, those requests fail with warnings, or time out.
