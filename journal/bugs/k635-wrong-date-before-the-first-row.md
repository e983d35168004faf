# K635: rows whose wrong date was before all others got second noisy counts

**Found by** a model tester of the fixes. Release 0.3.0 has it too.

**Symptom.** A logger wrote dates that were a month or a year early for two or three days, and the unit trained on them. After the correction, each of those rows got a second noisy count.

**Cause.** Rows that vanish before the first hour of a file counted as rotated.

**Fix.** Two more differences between snapshots count as a move: changed hours that together keep their total, and emptied hours, with at least six different sums, that recur exactly as new hours at one distance. The hours that have received the rows are withheld.

**Tests.** `TestRowsWhoseWrongDateWasBeforeAllOthersGetNoSecondNoisyCount`, `TestRowsThatMoveBeforeAFileWithZerosInTheirPlaceGetNoSecondNoisyCount`. Of 1,500 generated sequences, 10 with moves have fewer second counts, and none without a move changed.

**Cost.** Those hours stay gaps, also if their rows had been skipped for their date. A rolling export of generated counts that repeat exactly looks like such a move.
