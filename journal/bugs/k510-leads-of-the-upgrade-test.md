# K510: four leads of a test of the upgrade (misdescriptions and stated limits)

**Found by** a model tester of the operator's tools.

| Lead | Result |
| --- | --- |
| A reader with a checkpoint never syncs if five depots moved while it was offline | A stated limit: it needs three addresses that it knows. Following the roster of two depots would let them and retired keys invent the other five. The governance manual omitted that, and the error named no remedy; both now do. |
| After a time offset, a proposal's expiry is printed in ledger time | It is labeled so, and `sign` works offline, without the offset. The manual claimed that all other output subtracts it, and is corrected. |
| A program on the `client` package counts as outdated in `upgrade 4` | It has sent no report, so its release is unknown. The manual now names `SubmitUnitReport`. |
| `model get` of a skipped round fails with exit code 3 in an export of only that round by 0.3.0 | That export lacks the file, and the exit code says so. A new export has it. |
