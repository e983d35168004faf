# U5: after a restart during a stall, the forecast covered past hours

**Found by** model testers of the unit and of its connectors, independently.

**Symptom.** `forecast.json` had the status `ok`, and started at the hour of the last block.

**Cause.** The unit took the time of any head as the present.

**Fix.** The forecast uses the unit's own clock, unless that is outside the bounds of `ledgertime.go` or they are within 15 minutes of each other. If the clock is over a minute ahead of the first head, up to three syncs look for a new block, which shows that the clock is wrong and the ledger is not stalled.

**Tests.** `TestForecastAfterAStartDuringAStallFollowsTheOwnClock`, `TestNewBlockCorrectsAClockThatIsAhead`.

**Cost.** A clock that is ahead is corrected 10 to 30 s after the first head, not at once. A unit with a wrong clock that starts during a stall has no source of the time.
