# K215: a forked copy failed without evidence

**Found** by a model tester of audits. The exit code was right, but no evidence was saved although the depots were up, and the message named an honest depot.

**Cause.** The depots were asked to prove one copy against the other, and they do not have the forked log.

**Fix.** If the head of a copy fails without evidence, that head and every stored checkpoint are compared with the depots' own head.

**Test.** `TestDepotsSupplyTheEvidenceAgainstAForkedCopy`.

**Cost.** Such a failure takes one more sync, which is about 10 s if no depot answers.
