# U9: power cuts let a unit exceed its monthly limit

**Found by** a model tester of the unit.

**Symptom.** On a link that cut every handshake, each power cut erased the traffic since the start of the outage.

**Cause.** The count was saved after each step, and a step waits through a whole outage.

**Fix.** The saved count is ahead of the real one by a margin, and a separate goroutine saves again before the traffic reaches it. A clean shutdown saves the exact count.

**Test.** `TestPowerCutsDoNotEraseTheTrafficOfAnOutage`.

**Cost.** A power cut overcounts by up to 32 KB or 0.1% of the limit. Units with a limit write their state up to about 2,000 more times a month.
