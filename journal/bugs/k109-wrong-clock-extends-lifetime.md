# K109: the author's wrong clock extended the lifetime of a proposal

**Found by** a model tester that read [the fix of V14](v14-proposal-lifetime.md), which caused it; reproduced in the test below.

**Cause.** `proposal create` added `--expires-after` to the local clock, however far ahead that was.

**Fix.** If the last block looks old, it uses the earlier of that clock and the median of five depots' clocks. With fewer depots, only
the expiry that `show` and `sign` print reveals the error. A first version counted a step that the validators ignore, which another
model tester showed with all clocks 30 days ahead; the median now omits it. The time in the file, and its check, use the same clock.

**Test.** `TestClockThatIsAheadOfTheDepotsDoesNotExtendALifetime`. **Cost.** None: the command already requested those statuses.
