# H5: a unit at its monthly limit never resumed

**Found by** a model tester of the unit.

**Symptom.** The unit woke at the start of the month and paused again for the same duration, forever. After a restart, one failed sync in the new month paused it for weeks.

**Cause.** The pause was computed from the last block time, however old. After the pause, the wait for a round returned the old view without a request.

**Fix.** `ledgertime.go` bounds the current time. One head gives a lower bound, because the ledger may have stalled; a second, newer head gives an upper bound. The month changes when the lower bound passes its end, also without a link. `pause.go` sleeps only while the upper bound is inside the month, and otherwise syncs. Syncs that find no new block are paced by their bytes after 256 KB.

**Tests.** `TestUnitAtItsLimitIsSilentAndResumesInTheNextMonth`, `TestFailedSyncInANewMonthStartsNoLongPause`, `TestStalledLedgerDoesNotProlongThePause`, `TestBrokenLinkCostsLittleAtTheLimit`.

**Cost.** A restart at the limit makes a few syncs instead of one. A unit that restarts at its limit, and whose link then carries bytes but no head for a long time, notices the end of that fault up to an hour late.
