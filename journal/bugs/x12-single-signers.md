# X12: proposals that need fewer than five operators

**Found by** a model reviewer of the promises. docs/operations.md said that three lost operator keys allow no change, and a stolen server no governance action. One operator signs `endpoints`, a delegate `swap`, and a validator the support of an upgrade.

**Cause and fix.** Both sentences ignored those authorities, and now name them.

**Test.** None, because only text changed. No cost.
