# K228: a check-in fell back to TLS too late

**Found** by `TestFailedPlainCheckInFallsBackToTLSAndBlamesNoDepot`, which failed in 21 of 200 runs after check-ins began to wait longer for a store.

**Cause.** Behind a firewall that drops plain requests, the request with TLS came after 19 s. The test draws the time of the check-in, and allows 10 s after the latest one.

**Fix.** The intervals between requests grow only after that one, so it comes after 9.4 s. The test is unchanged.

**Cost.** Stores that are silent for that long get the handshake earlier.
