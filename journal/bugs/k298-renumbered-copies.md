# K298: copies with another row number or time of arrival were summed

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** Overlapping exports that each number their rows doubled the common hours, and retries with another `received_at` raised theirs.

**Cause.** A copy had to equal its original in every column.

**Fix.** In a file whose other columns have too many values to be doors, rows of one time, stop and trip are compared by their count alone, once with and once without their remaining columns. If at least twice as many are equal as differ, the hours with such rows are gaps, and the file is refused if they are most of it. Files whose counts above zero are mostly 1 are exempt. At first zeros counted too, so a model tester's file of passengers who mostly alight was refused (`TestPassengersWhoMostlyAlightAreNoCopies`).

Ignoring such a column was rejected: a card or trip number is all that tells some true rows apart.

**Test.** `TestCopiesWithAnotherRowNumberGiveNoWrongCount`.

**Cost.** Those hours are gaps, not their counts.

**The first rows.** Beside several doors, copies of the first 64 rows added up, because the row number was not known as one yet. The reader now keeps the keys of its first 256 rows, and compares them again once a column has too many values (`TestRenumberedCopiesOfTheFirstRowsOfSeveralDoorsGiveNoWrongCount`). Of 1,500 generated files, 425 have fewer wrong hours, and no other changed.
