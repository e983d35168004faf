# K167: a quiet counter with many gaps got a second daily reset

**Found by** a model tester of the clients, as a lead from generated files; the test below reproduced it.

**Symptom.** Hours just after midnight had the passengers of the missing hours before them.

**Cause.** After a gap, the reset shows in the first hour that has a reading. Few days have a total above zero at that hour, so those decreases were their majority.

**Fix.** Where the hour before it has readings on other days, only those days vote.

**Test.** `TestDailyResetOfAQuietCounterWithManyGapsGivesNoWrongCount`. No cost.
