# X9: `--follow` gave up in an outage

**Found by** a model reviewer of the promises. docs/auditing.md said that it waits through outages, but it ended after five minutes.

**Cause and fix.** The code was wrong: see [V8](v8-follow-starts-in-outage.md). The limit now applies only if reachable depots lack a finished round.

**Test.** `TestFollowingWaitsThroughEveryOutage`.
