# K267: a restart ended the alert for a void round, and a runbook lacked `chown`

**Found by** a model tester of the operator's tools, under Prometheus and systemd.

**Cause.** The metric knew only the void rounds since the store's start. Separately, the ContentLost runbook let root copy files that the service user could not read.

**Fix.** A start reads the last 1,024 summaries. The runbook has the step.

**Test.** `TestVoidRoundTimeSurvivesARestart` fails without the fix. **Cost.** That read.

The tester also noted that no alert uses `fedledger_validator_ready`. That is no bug: each store reports its validator's readiness, so `NetworkDegraded` fires, and `NetworkStalled` if blocks stop.
