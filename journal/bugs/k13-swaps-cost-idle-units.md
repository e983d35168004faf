# K13, R12: each swap cost every idle unit a TLS request

**Found by** a model tester of clients, from a lead.

**Symptom.** 4,250 instead of 2,420 bytes per unsampled round.

**Cause.** The unit read the governance object after each change, only to warn of a pending upgrade.

**Fix.** It does so after a start, in sampled rounds, when it has a connection, and otherwise every 288 rounds.

**Test.** `TestProposalsCostAnIdleUnitNoRequest`.

**Cost.** An idle unit logs that warning later.

The same lead noted that a receipt grows by 3.9 KB with each change of a validator key. That is no bug: a receipt is verified offline from the genesis, so it needs every change. Rotating all seven keys adds 27 MB to a unit's 1,000 receipts.
