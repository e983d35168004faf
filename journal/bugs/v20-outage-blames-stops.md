# V20: the explorer blamed healthy stops for an outage of the depots

**Found** by a model tester of the explorer, in a browser. With three stores killed, every running unit was "Failing: link". An outage that began after a few saves made 38 of 43 stops silent with `min_missed=1`.

**Cause.** Only rounds without any update counted as an outage, and only against the condition "silent".

**Fix.** The first of consecutive void rounds with updates is an outage too. Later ones count, so that stops are still listed when their absence makes the rounds void. A reported link failure counts only after a missed round outside an outage, and after two beside an outage.

On a devnet with three paused stores, that still left 9 of 23 stops silent with `min_missed=1`, because the outage began in a round that was aggregated. A first miss next to an outage is therefore excused too, at most twice per unit. Until the following round has finished, such a miss cannot be told from a dropout.

**Test.** `TestOutageOfTheDepotsIsNoFaultOfAUnit` and `TestOutageMayBeginAndEndInAggregatedRounds`.

**Cost.** A broken link is listed when its round has finished, or one sampled round later after an outage.
