# One noise log per sensor

**Problem.** An hour must get one noisy value. Release 0.4.0 tried to keep that promise for rows: its record followed them through corrected clocks, labels and notations, by aligning the noisy counts with the rewritten file. A file does not say which rows have moved, so each fix withheld good hours or drew second values in another case. Seven known issues of it remained.

**Decision.** The promise is now one of hours. A log holds (UTC hour, offset, noisy count), and only grows above its last entry. What a file cannot say is stated once in [privacy.md](../docs/privacy.md#what-no-unit-can-know).

**What that gives up.** Release 0.4.0 moved the values along with a correction of the whole file's clock or of `interval_label`. The log keeps them at their hours, so the history stays shifted, and a shift by k hours to later times discloses k readings twice. A copy that is read with another aggregation or label now needs the same `sensor_id`, and hours that are filled in below the last entry stay gaps.

## The name of a log

| Default | Result |
| --- | --- |
| One log per device | Two stops on a gateway train on each other's counts. |
| The stop's name on the ledger | Differs between networks, which is where sharing matters. |
| The path | A copy or a moved file gets second values. |
| The path, and refusal of a second log without `sensor_id` | Every gateway with two stops stops training at the upgrade. |
| The readings alone | A recount looks like a new sensor. |
| **The path with column and stop, and recognition by the readings** | Chosen. Links are not resolved, so one that alternates between exports has one log. |

Recognition is a threshold, which this redesign wanted to avoid, so a wrong match must be harmless. A unit takes another log's value only for an hour whose exact count is equal in both files, and otherwise only skips that hour. A copy that turns into another stop's file thus loses up to 84 busy hours, but gets no foreign count.

If the name and the readings both change, the file is another stop's or a moved recount. Using the old values is wrong in one case, and drawing in the other. Skipping the hours is right in both, and costs a week. `train_on_earlier_readings` does not lift that, because it tends to stay set.

Restarting a log whenever a file contradicts it would also catch another stop at the same path. It was rejected without being built: two units that read one file with different aggregations would each keep refuting the other's log, and a vendor's recount would stop a fleet for a week.

## Time zones

A log of bare UTC hours fails at the most common event, a network's first `time_zone`: local times move by the offset, so a year of history peaks at the wrong hour, and the last readings are drawn again. Each entry therefore has its offset, and whether the file had local times. The log is never converted; a reader maps the entries to its own zone. A new entry must be later both as rows and as a UTC hour, because the noise derives from that hour.

## Clocks

| Question | Answer |
| --- | --- |
| Which write time settles an hour? | The earliest that the modification time and the device's clock allow. The forecast takes the latest, because its next read corrects it. |
| A modification time that is always wrong | Passengers in a later hour also prove the write. That costs an hour of delay, needs no timer, and also serves a file without a zone. |
| Require such passengers always? | It would end the partial hour of a copied export, but a trainer command would never see the newest hour, and at a quiet stop not the whole night. |
| The ledger and the sensor share a wrong clock | An entry that is 26 hours ahead of both the ledger and the modification time closes nothing until then. The ledger's time alone would not do: a unit that starts from an old view would take its whole log for wrong. |

## Storage

Records have 16 bytes and a CRC, so a torn append is overwritten and a flipped bit costs one record, which another copy restores. A damaged last record cannot be told from a torn one, so the device keeps two copies. A reader syncs what it has read: without that, the test that kills a writer before its sync, lets `unit check` read, and cuts the power found a second value.

A load of 53 weeks took 24 ms with one stop on the device, and 94 ms with 20 (`BenchmarkLoadOfAYear`, one run on a busy machine). A new hour appends 16 bytes to each of four copies, and rewrites the exact counts, up to 140 KB.

An earlier release would take a log for a damaged record and draw again. The device's `noisy-hours.backup.bin` therefore holds only a header, which is a valid record of a version that it refuses.

## What the model-based test found

`TestNoSequenceOfOperationsAndCrashesGivesAnHourASecondCount` runs 80 random operations on up to five units of two stops. Its first 40 seeds passed, and more did not. Each failure needed two copies of a file and a recount of both.

| Version | Failing seeds |
| --- | --- |
| Copies are related if their readings match now, or did at the previous read | 81 of 1,500 |
| Also if the logs share noisy counts, until a day of later hours differs | 6 of 600 |
| The same, and the test reads between a move and a recount | 10 of 2,000 |
| Shared counts decide only when the unit's own file has just changed | 18 of 2,000 |
| Also keep the log that an exchange of files has left (wrong guess, removed again) | 18 of 2,000 |
| Persist a skipped hour whatever the time zone (a real gap, but not the cause) | 19 of 2,000 |
| **A recount discards the exact counts that were kept from before a rotation** | 0 of 3,000 |

The counts from before a rotation were over a quarter of the compared hours, and had missed the recount. The test's one restriction is that a unit reads between a move and a recount, because nothing identifies a file that has another path and other counts. Directed tests cover that for a unit with a log.

Of 18 mutations of the source, the tests first missed four. Three got tests, and the fourth was the wrong guess above.

## Migration

A record of 0.4.0 can have several entries for an hour, in different notations and revisions. The latest revision wins, and within it the notation that was in use last. The other entries only close their hours.

Version 1 has no offsets. Deriving them from today's rules passed all unit tests, but on a network upgraded from 0.2.0 in Vancouver it moved 378 of 399 values by one row, because that release's database lacked the change of 2026. The migration now tries the corrected and the uncorrected rules, and takes those that fit the readings better.

On a running network of 0.4.0, two units of one device were upgraded in turn, killed, and given a recount. All 498 migrated values were unchanged, the unit that was still on 0.4.0 refused the log, and none of 504 hours had two values in any task. When the units read two copies, the three hours that only one had logged before the recount became gaps.
