# K306: leads on units and sensor files that were not pursued

**Found by** model testers of the clients and of the fixes to them. Each was seen at most once, and judged by reading.

| Lead | Reason |
| --- | --- |
| Two rows of a logger whose clock is 20 minutes behind after a reboot raise the previous hour | They equal further readings of that hour. Their own hour becomes a gap. |
| A running total that wraps at 256 gave four low hours | With about 256 passengers a day, it decreases at one time on most days, which is the documented sign of a reset. A counter that is reset can have the same readings, and no setting states the width of one (`TestRunningTotalThatWrapsGivesNoWrongCount`, expected to fail). |
| The release and the candidate share one partial download, so an outage during both restarts one | It costs bytes only while both are due, and the monthly limit counts them. A second buffer would stay in the memory of every unit. |
| Rounds of 25 s fail at 100 kbit/s behind a queue of 8 s, and a drop of the link costs about 200 KB | Hedged requests share such a link. Rounds of the default length worked. |
| A far clock correction with a rotation or a new notation can withhold so much that the unit waits a week | That is the intended result where it is unclear which hours have a noisy count. |
| A seed of 400 words counts as no seed | The script then gets the seed of the request, so its result stays independent of `--jobs`. |
