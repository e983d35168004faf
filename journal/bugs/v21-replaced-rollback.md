# V21: a replaced rollback was described as effective

**Found** by a model tester of the explorer, in a browser. After two rollbacks in one round, the governance page and `audit` said that the first one discards rounds that were kept.

**Cause.** A proposal was described from its own block alone.

**Fix.** A rollback or replacement that a later one of the same round replaces says so, and has `replaced_height` in JSON. That holds for the explorer, `audit` and `proposal list`.

**Test.** `TestReplacedRollbackDiscardsNothing` and `TestCorrectedRollbackIsDescribedByItsEffect`.

**Cost.** None.
