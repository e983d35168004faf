# M5: five ambiguous forms were misread

**Found by** a model tester of the connectors.

**Symptom.** Serial days with two decimals, end labels 20 to 40 s late, `1.475` for 1,475 in a file with commas, a 12-hour clock with service from 06:00 to 19:59, and rows every two hours in daytime gave wrong counts without a message.

**Cause.** Each check was fitted to a file that covers the whole day, or to a narrow range of times.

**Fix.** Two forms are now read, and three refused.

- A serial day becomes the roundest minute that gives its digits. If rows then collide, the file is refused.
- End labels may be 4.5 minutes late if the intervals are multiples of five minutes.
- A point before three digits is no longer presumed to be decimal beside whole numbers, or in a running total.
- The written hours decide the 12-hour clock, with or without conflicts.
- The most common distance between readings decides sums of several hours.

Hourly rows on the wrong side of the full hour, too few for a refusal, used to be added to their neighbor. They now give gaps.

**Test.** `TestSerialDaysWithFewDecimalsKeepTheirHours`, `TestLateEndLabelsStayWithTheirIntervals`, `TestRareRowsBeforeTheFullHourGiveGaps`, `TestAmbiguousFormsAreRefusedWithAnyHoursOfService`.

**Cost.** A file with commas whose fractions all have exactly three decimals, beside whole numbers, is now refused.
