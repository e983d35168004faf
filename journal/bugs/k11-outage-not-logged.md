# K11: a unit logged nothing while one or two stores answered

**Found by** a model tester of clients.

**Symptom.** With five depots down, a unit of the next sample never logged `cannot reach the depots`.

**Cause.** Only a failed sync reported an outage, and the remaining stores held the long polls forever.

**Fix.** While a round is overdue, the polls report an outage if fewer than three depots are left. They stay open.

**Test.** `TestUnitThatReachesTwoDepotsLogsTheOutage`.

**Cost.** None.
