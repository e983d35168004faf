# K9: three documented sensor forms were misread

**Found by** a model tester of the clients.

**Symptom.** Rows named `Total` entered a mean. With dates sorted as text, the days after the last weekend were dropped as outliers. Unix times from May 2033 were refused.

**Cause.** Subtotals were subtracted only from sums. The position of a line counted as evidence in any file. The range of Unix times ended where `YYYYMMDDhh` begins.

**Fix.** Subtotals are kept apart for every aggregation. The position counts only in a sorted file, and not against six or more hours within two weeks of the others. The rows vote on whether ten digits are Unix time.

**Test.** `TestTotalsAreNoCounts`, `TestDatesThatAreSortedAsTextKeepTheirLastDays`, `TestUnixTimeIsAcceptedUpTo2099`.

**Cost.** None.
