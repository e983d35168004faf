# H4: one outage made units kill their trainer in every round

**Found by** model testers of the unit and of hostile load, independently.

**Symptom.** After one stall or link outage across a deadline, or one late receipt, a trainer that needs a fixed part of the period was killed in every later round. All rounds stayed void until the units restarted.

**Cause.** The unit took the wait for the upload's duration, and subtracted it from the trainer's timeout. Only a further upload could correct the estimate, and a killed trainer produces none.

**Fix.** No earlier round can now cost a later one (`internal/daemons/unit/estimate.go`).

- Measurements only set `seconds_left`. The trainer is killed at a time that depends on the current round's download alone.
- The estimate is the shorter of the last two measurements, so one fault does not shorten `seconds_left` either. It survives a restart. A training that fails with clearly less time than the last successful one discards it.
- A round is skipped only if the upload margin is all that is left, no longer because of an earlier slow download.

The review of the other estimates, pauses and backoffs changed two more. A sync that failed for another reason than an outage, such as a captive portal, was repeated after up to 10 minutes; now after a tenth of the period, except for a conflict, an unsupported version or an unwritable disk. Three silent long polls were rotated after up to a minute whatever the period; now after at most one period. Penalties and learned rates only order the depots, and need no change. H5 and U2 cover the remaining two.

**Tests.** `recovery_test.go` of the unit, `TestLateCommandFinishesInItsGracePeriod` and `TestSilentPollsDelayAShortRoundByAboutOnePeriod`.

**Cost.** A link that can never finish a round now attempts each sampled round. A trainer that uses all of `seconds_left` needs two missed rounds, not one, for each step of its adaptation to a slow uplink; the steps are larger.
