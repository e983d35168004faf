# N1: a start without a time zone shifted the noise record

**Found by** a model tester of the connectors.

**Symptom.** A replacement unit that got `noisy-hours.bin` as documented, or a unit that had lost `unit.json`, trained on a series that was six hours late if the rows ended in `CST`. With plain local times, the hour that daylight saving time repeats got a second noisy value.

**Cause.** The record numbered its hours in UTC, and was converted and saved whenever the time zone differed from the recorded one. Such a unit made its first forecast without the zone of the genesis, so the record was converted to "no zone" and back. That conversion loses the repeated hour, and its direction depended on a flag that the zone itself changes.

**Fix.** The record is never converted. Version 4, named after its release, identifies an entry by what the file writes: the notation (plain, an abbreviation, an offset, or a zone in the header), the hour of written times that it covers, and which occurrence of a repeated time. No setting enters that key. A lookup has three steps:

1. An equal key gives the value.
2. In the same notation, an hour whose rows are divided differently (a half-hour zone) gets the value that covers its middle row. If any other value covers one of its rows, it is withheld.
3. Entries of another notation or [label](k70-end-column.md), and those of version 1, are matched by local time or instant. A shift of up to 26 hours is accepted only if the noisy values fit the counts far better there (min-sum forward-backward over shifts, `alignment.go`). This also repairs records that 0.3.0 has shifted. A match is stored as an alias, and uncertain hours are withheld.

The forecast of a unit without a state now starts with the zone of the genesis.

| Rejected | Why |
| --- | --- |
| Only passing the genesis zone | Leaves N2, N3 and KX1, which have the same cause |
| Anchoring other notations at the recorded local hour | Each change of the settings adds its own error to the anchors: about 70 of 200 random sequences misplaced values |
| The single best alignment (Viterbi) | Misplaces the entries beside each change of the shift |
| Exact counts in the record | Technicians carry that file |

**A change of the notation in a wrong zone.** The first fix still misplaced or redrew counts there, and the property test omitted that combination. With it, and with Auckland and Bogota as wrong zones, 36 of 100 seeds failed. The causes and their fixes:

| Cause | Fix |
| --- | --- |
| If no shift fitted, as with another label, the zone was trusted | A second pass with a wider distribution and with the factor of the aggregation must find the hour. It prefers the zone only from 168 entries. |
| A clock change that the wrong zone lacks moved the last few entries, which were too few to pay for a change of the shift | Where any zone changes its clock, a change by one hour is cheap, so the entries after it need their own evidence |
| Two zones can differ by more than 14 hours | Shifts of up to 26 hours |
| Aliases counted as evidence for the alignment that had made them, and chains of partial overlaps moved a count away from its rows | An alias serves only its own key |
| Entries of a half-hour zone, or of a briefly wrong one, had another shift than their neighbors | Each division of the rows is aligned apart, with one offset for all entries |
| The key of an hour in which the clock is set back covered times that it lacks | Such an entry gets no alias |

| Tried | Result |
| --- | --- |
| Cheap changes within 40 hours of any clock change | Safe, but 12 of 100 seeds with a right zone kept under three quarters of their hours. The window is now 3 hours plus the shift. |
| Scale 0.5 instead of 0.7 in the second pass | With that wide window, the same 12 seeds |

**Limits.** Step 3 reads exact counts, so which hours it withholds depends on them slightly. It is statistical: where the counts fit two shifts equally well, as at a stop with constant counts, the time zone decides, and the 26 hours after the last entry are withheld.

**Tests.** `TestEachRowEntersOneNoisyCountInAnySequenceOfChanges` runs seeded sequences of zones, labels, notations, corrections, rotations, swaps and further networks, and follows each row. Half of them change the notation in any zone; `-noise-seeds` runs more. `TestNoisyCountsStayAtTheirRowsIfTheNotationChangesInAWrongZone`, `TestCountsFromAWrongZoneStayAtTheirRows` and `TestCountsAcrossAClockChangeStayAtTheirRows` keep single cases. `TestVersion1RecordKeepsItsCountsAtTheirRows` and `TestGoldenNoiseRecordsOpenWhole` cover the migration.

**Cost.** In the sequences with wrong zones, 3% of the hours are withheld on average. After a change between local times and instants, a unit can skip about a day. A record takes 10 instead of 5 bytes per hour. Release 0.3.0 refuses it, so an old unit that reads the same file on the same device stops training until it is upgraded. At first that stopped the units of other stops too, because they read all totals of the device, and the rolling upgrade test failed. The totals of version 4 therefore have other file names. An old unit that reads a copy [stops too](k74-mixed-releases.md).
