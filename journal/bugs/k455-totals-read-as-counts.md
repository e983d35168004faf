# K455: two more kinds of totals were added to the counts

**Found by** a model tester of the clients, as two finds. Release 0.3.0 has both.

**Symptom.** The total of a day under its bare date was added to midnight. Subtotals with a label such as `Totals` or `Sub-total` doubled every hour.

**Cause.** Some programs write midnight as a bare date. Only three exact labels marked a subtotal.

**Fix.** A bare date is a total if most such days also have a row of 00:00, or other rows that nearly add up to it. The labels may have a plural, punctuation, and the words door or route. Together with the two fixes for totals with a date and for titles, 1,500 generated reports had under 10 wrong hours instead of 3,336.

**Tests.** `TestTotalUnderABareDateIsNoReadingOfMidnight`, `TestBareDateInPlaceOfMidnightIsAReading`, `TestFormsOfTheWordTotalMarkSubtotals`.

**Cost.** A file with such totals is read twice at a start.

**Other labels.** `All`, `Both`, `Sum`, `Combined` and `Overall` are also ordinary values of columns such as the direction. Their rows are subtotals if they add up to the other rows in over two thirds of the hours (`TestSubtotalWithoutTheWordTotalIsIgnored`, `TestRowsWithASummaryLabelAreSubtotalsOnlyIfTheyAddUp`). Of 1,500 generated files, all 926 with such subtotals became right, and the others did not change. An hour in which they do not add up is a gap. Any further label counts as a door.

At first each value that started with such a word counted. A model tester of the fix showed that this dropped `Combined ticket`, and missed `All` beside `All Day Pass` (`TestNameThatStartsLikeASummaryLabelIsACategory`, `TestSubtotalThatDoesNotAddUpGivesAGap`). A list of second words then missed `All fares`, so the label may end in any plural (`TestSummaryLabelMayNameAnyPlural`).

**Still open.** All such labels share one vote, so a name in the plural, such as `All Day Passes`, hides a subtotal beside it (`TestSubtotalBesideANameThatLooksLikeASummaryLabelIsIgnored`, expected to fail). A vote for each distinct label was not tried.
