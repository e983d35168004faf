# N2: new zone rules shifted the noise record

**Found by** a model tester of the connectors.

**Symptom.** After an update of the zone database, or the upgrade to 0.3.0 in Vancouver, every recorded value sat one hour beside its row, and the first hour of each service day got a second value. The first time zone of a network did that to the repeated hour.

**Cause.** The record held UTC hours and only the name of the zone.

**Fix.** No rule enters [the identity of an hour](n1-record-identity.md). A record of version 1 does not tell its rules, so its values are aligned by how they fit the counts. If that leaves a doubt, the hour after its end is withheld.

**Test.** `TestVersion1RecordKeepsItsCountsAtTheirRows` (other rules), `TestEachRowEntersOneNoisyCountInAnySequenceOfChanges`.

**Cost.** Up to about ten hours beside a change of the shift are not trained on again.
