# D8: after void rounds, a new archive omitted retained rounds

**Found** by a model tester of audits and archives. With a retention of 6 and then 8 void rounds, `archive --follow` exited with 0 and held six void rounds, but none of the six retained aggregated ones.

**Cause.** It started at the retention boundary of the void rounds, which may be later than that of the aggregated rounds.

**Fix.** It starts at the oldest retained round, also if the boundary of the void rounds is later. If an expired void round follows a retained round, no continuous archive can hold both sides, because its readers require the content of every round. The command then writes no round and exits with 4. Its message names the first possible start, and an export without a selection keeps all the retained rounds.

Rounds without content inside a continuous archive were rejected: a host could then pass off a lost pack as an expired one.

**Test.** `TestNewArchiveOmitsNoRetainedRound`.

**Cost.** In that state, starting an archive takes two commands.
