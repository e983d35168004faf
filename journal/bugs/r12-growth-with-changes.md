# R12: three costs that grow with changes of the network

**Found by** a model reviewer, as a lead. A model tester of the clients examined each part.

| Part | Result |
| --- | --- |
| Each swap makes idle units fetch the governance object over TLS | Reproduced and fixed as [K13](k13-swaps-cost-idle-units.md). `TestProposalsCostAnIdleUnitNoRequest` shows it. |
| A receipt grows with each change of a validator key | No bug. It had 6.6 KB after one change and 32 KB after seven, and stayed valid. It is verified offline from the genesis, so it needs every change. |
| `unit-reports.json` is never pruned and ignores the disk reserve | No bug at the documented size, by reading: about 450 bytes per unit ever enrolled, or 9 MB for 20,000, against a reserve of 512 MiB. A million units would come near the reserve; that was not run. |
