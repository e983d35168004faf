# V5: with a retention, exports and audits failed on a healthy network

**Found** by a model tester of audits and archives. Once the replay of the ledger took longer than a round period, every export and `audit --follow` without a selection exited with 4, and `fedledger-audit` with 3.

**Cause.** The oldest retained round expired during the replay of the earlier blocks. An export must hold all that its head retains. A following or periodic audit counted that round as missed. The Python auditor judged expiry only by its first head.

**Fix.** - An export of the whole ledger downloads the content first, in the order of its expiry. If a round expires even so, it takes a newer head and keeps what it has.
- `audit --follow` without `--state` reports a round from before its start as expired, as `audit` does. With `--state`, such a round still causes exit code 4, once, because it did expire unchecked.
- A faulty depot that serves an invalid base model of a round that has just expired no longer fails the Go audit (`TestFaultySourceDoesNotFailARoundThatExpiresDuringTheAudit`).
- The Python auditor verifies a newer head when content is missing. Like the Go auditor, it now also accepts an expired result that a rollback superseded, and invalid copies of expired content at up to two depots.

**Test.** `TestWholeLedgerExportOutlastsExpiry`, `TestRoundThatExpiresDuringTheFirstReplayIsNotMissed`, `TestExternalPythonAuditorAcceptsExpiryDuringItsAudit` and `TestExternalPythonAuditorNeedsOnlyRetainedModels`.

**Cost.** Such an export reads its content again from disk, and each manifest twice from the network.
