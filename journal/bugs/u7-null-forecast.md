# U7: after a long sensor outage, the forecast had only null counts

**Found by** a model tester of the connectors.

**Symptom.** Status `ok` and 24 `null` counts for six days after an outage of nine weeks.

**Cause.** Hours without service were inferred from the last nine weeks, which were the outage.

**Fix.** A gap of a week or more is an outage, and its weeks do not count. The inference uses the last nine other weeks of the whole series.

**Test.** `TestSensorOutageMakesNoHourNull`, which also keeps a real hour without service.

**Cost.** None.
