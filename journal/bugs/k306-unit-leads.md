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
| A shift of 168 hours with a rotation gave all hours the counts of other rows, and a recount of a rolling export at a stop whose days are alike was taken for such a shift | Neither drew a second value. Both files fit a shift by whole days and a correction of the counts about equally, and the hours then have a count of the same time of day. Trusting the exact totals over the noisy fit would give second values after a correction of both times and counts. |
| `interval_start,route,boardings` on an exact grid with lost rows is refused, as are end labels of which only that of the full hour is late | Both can be a timetable. The error names `row_type`, which resolves them. |
| With 20 doors and another in half of the hours, the other half are gaps | They have the rows of 21 doors of which one fails. See [K301](k301-lost-rows-in-most-hours.md). |
| The first two rounds saved two updates and none while 150 units and seven depots started on three busy cores | That is [the overload of the processor](o1-saturated-processor.md), which is open. The later rounds of that run saved all updates, also after restarts of all units. |
| Units of an unreleased commit cannot decode the heads of a new network | Protocol version 4 changed before its release. The upgrade tests run the units of each release. |
| `unit check` as root fails if the daemon runs as root in a data directory of another user, who cannot read the sensor file | The check cannot know the daemon's user. Its error names the user that it assumed, and the daemon is not affected. |
| A unit whose `trainer_command` is missing exits, and writes no forecast | That is an error in its configuration, which it names at the start. The service manager restarts it. |
| `exact_model` has no effect while the stop declines the current release | The stop keeps the file that won its comparison, as the manual says for that setting. |
| Rows that start with a route such as `#7` vanish | They equal rows that were commented out, and the manual says that such lines are ignored. Quote the field. |
| `14-Sept-2026` is refused, and `11-12 AM` starts at 23:00 | The first is no accepted form, and the error names its line. The second ends at 12 AM, which is midnight. |
| A `noisy-hours.bin` that is moved in with the wrong owner is replaced by the unit's backup copy | That is the repair of an unreadable copy. The unit's own record withholds all earlier hours, so it draws no second value, but it waits for its week. |
| The fixes for midnight and for service dates give the last recorded night a second noisy value after an upgrade from an unreleased build | The tester saw none after an upgrade from 0.3.0. |
