# K297: a line that was torn inside its count was summed

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** `08:15,3` of `08:15,38,12.5` counted as 3, although the line lacks the header's last column.

**Cause.** A row was accepted if it reached the count column, because some programs omit empty fields at the end.

**Fix.** If at most one row in 20 ends at its count before the header does, such a row makes its hour a gap, unless the row before it is as short.

**Test.** `TestLineThatIsTornInsideItsCountGivesNoWrongCount`.

**Cost.** A last column that is rarely empty, and is then omitted with its delimiter, gives gaps.

**No fix is possible** for a tear in a count that is the last column, once a line ending follows: `08:15,3` is also what an undamaged logger writes (`TestLineThatIsTornInsideItsLastColumnGivesNoWrongCount`, expected to fail).
