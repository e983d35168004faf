# N1: a start without a time zone shifted the noise record

**Found by** a model tester of the connectors.

**Symptom.** A replacement unit that got `noisy-hours.bin` as documented, or a unit that had lost `unit.json`, trained on a series that was six hours late if the rows ended in `CST`. With plain local times, the hour that daylight saving time repeats got a second noisy value.

**Cause.** The record numbered its hours in UTC, and was converted and saved whenever the time zone differed from the recorded one. Such a unit made its first forecast without the zone of the genesis, so the record was converted to "no zone" and back. That conversion loses the repeated hour, and its direction depended on a flag that the zone itself changes.

**Fix.** The record is never converted. Version 2 identifies an entry by what the file writes: the notation (plain, an abbreviation, an offset, or a zone in the header), the hour of written times that it covers, and which occurrence of a repeated time. No setting enters that key. A lookup has three steps:

1. An equal key gives the value.
2. In the same notation, an hour whose rows are divided differently (a half-hour zone) gets the value that covers its middle row. If any other value covers one of its rows, it is withheld.
3. Entries of another notation or [label](bug-k70-end-column.md), and those of version 1, are matched by local time or instant. A shift of up to 14 hours is accepted only if the noisy values fit the counts far better there (min-sum forward-backward over shifts, `alignment.go`). This also repairs records that 0.3.0 has shifted. A match is stored as an alias, and uncertain hours are withheld.

The forecast of a unit without a state now starts with the zone of the genesis.

| Rejected | Why |
| --- | --- |
| Only passing the genesis zone | Leaves N2, N3 and KX1, which have the same cause |
| Anchoring other notations at the recorded local hour | Each change of the settings adds its own error to the anchors: about 70 of 200 random sequences misplaced values |
| The single best alignment (Viterbi) | Misplaces the entries beside each change of the shift |
| Exact counts in the record | Technicians carry that file |

**Limits.** Step 3 reads exact counts, so which hours it withholds depends on them slightly. It can misplace values if the notation changes while the zone is wrong, and either a change of the clock or another division of the rows hides the shift. The property test omits that combination, and the expected failure `TestNoisyCountsStayAtTheirRowsIfTheNotationChangesInAWrongZone` shows both forms. Beside a change of the clock, a row can also get a second noisy value. Of 200 seeds of the property test, one misplaced hours that were drawn while the zone was briefly wrong, so such entries now take the usual offset of the record (`TestCountsFromAWrongZoneStayAtTheirRows`).

**Tests.** `TestEachRowEntersOneNoisyCountInAnySequenceOfChanges` runs seeded sequences of zones, labels, notations, corrections, rotations, swaps and further networks, and follows each row. `TestVersion1RecordKeepsItsCountsAtTheirRows` and `TestGoldenNoiseRecordsOpenWhole` cover the migration.

**Cost.** A record takes 10 instead of 5 bytes per hour. Release 0.3.0 refuses it, so an old unit that reads the same file on the same device stops training until it is upgraded. At first that stopped the units of other stops too, because they read all totals of the device, and the rolling upgrade test failed. The totals of version 2 therefore have other file names. An old unit that reads a copy [stops too](bug-k74-mixed-releases.md).
