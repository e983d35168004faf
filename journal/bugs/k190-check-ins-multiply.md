# K190: check-ins multiplied on a busy store, and kept it overloaded

**Found by** a model, in a trace of `compact/short-period.toml`, which fails its own checks (T2, O4).

**Symptom.** On eleven cores, the rounds fell from 1,400 saved updates to 250 to 600 and stayed there, although those cores suffice for the load.

**Cause.** An unsampled unit asked a further store after a quarter of the failover timeout, as for any read. Once responses took longer, the stores
accepted 16,000 connections a second instead of 7,500. Check-ins have no admission, so the admission of the sampled units made room for them. Those
units then missed rounds, and needed comparisons.

**Fix.** A check-in waits for the whole failover timeout, at most 3.1 s, before it asks another store.

| One run each, on eleven cores of a busy machine | Saved of about 1,400 in the first six rounds |
| --- | --- |
| Before | 1,359, 1,342, 588, 417, 398, 629; and 1,401, 1,369, 1,116, 859, 251, 309 |
| Polls wait three times as long for their connection. Not kept. | 1,406, 1,353, 1,403, 1,323, 617, 406 |
| Later further check-ins | 1,414, 1,443, 1,374, 1,374, 1,389, 1,401 |
| Both | All updates of all 20 rounds |

**Tests.** `TestBrieflyBusyStoreGetsNoFurtherCheckIn`.

**Still open.** The scenario passed only in a diagnostic build. That build also had the longer wait of polls. A healthy round takes about nine tenths of eleven cores, and [two further loops](k320-comparisons-keep-stores-overloaded.md) turn a brief shortage into a collapse; one of them remains. The case `short-period` of `TestOpenBugOverload` shows that.

**Cost.** Two silent depots delay a check-in by 6.3 s instead of 2.5 s. With periods below 16 s that is two fifths of a period, so a unit can see its round
late. A firewall that drops plain HTTP delays one check-in in twelve by 19 s instead of 7.5 s, or by 1.2 such periods.
