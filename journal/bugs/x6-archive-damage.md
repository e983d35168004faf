# X6: which damage `audit --archive` finds

**Found by** a model reviewer of the promises. docs/archives.md said that any damaged file fails the audit, but `--state` skips the rounds that it has verified.

**Cause and fix.** The page now says "of the audited rounds", and that `--state` selects only the new ones.

**Test.** `TestEveryDamagedOrMissingFileFailsTheArchive`, `TestEveryDamagedOrMissingFileFailsAContinuousArchive`.
