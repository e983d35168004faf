# K192: commands never ended while stores were overloaded, and units logged nothing

**Found by** a model tester of the [fix for returning units](o7-returning-units-fail.md), which had caused it.

**Symptom.** With five stores that refused as overloaded and two down, `status`, `audit` and other commands still ran after 100 s without output.

**Cause.** `Sync` waited for the end of the overload in every client, and an outage was reported only after it had returned.

**Fix.** Only the client of a unit waits, and it reports an outage from its third pause. Other clients fail after their retry duration of 10 s.

**Tests.** `TestSyncEndsForAReaderOrIfOnlyTwoDepotsStayOverloaded`, `TestUnitReportsARefusalAndStopsYielding`.

**Cost.** None.
