# K104: a prepared retention was checked without its predecessor, and deleted recent updates

**Found by** a model tester of the operator's tools.

**Symptom.** Proposal 1 shortened the period, and proposal 2 retained 50s. With one store hung, the second `submit` started while the
first still ran. It succeeded, and the stores deleted updates that were 12 s old.

**Cause.** `show` checks a prepared proposal as if it were the next, and `submit` used the same check. Only the stores refused a wrong
order, and they had the predecessor by then.

**Fix.** `submit` refuses a sequence number above the next one of the state that it has checked, or that full stores report.

**Test.** `TestPreparedRetentionIsNotSubmittedFromAViewWithoutItsPredecessor`. **Cost.** Overlapping submissions must be repeated in order.
