# M8: rows in the future were trained on

**Found by** a model tester of the connectors.

**Symptom.** Without a time zone, zeros for the next 10 hours counted although each row stated its offset. They were recorded, and the forecast started 10 hours late.

**Cause.** The allowance of 14 hours for an unknown zone also applied to instants.

**Fix.** It applies only to local times.

**Test.** `TestRowsWithOffsetsAreInTheFutureWithoutATimeZone`.

**Cost.** None.
