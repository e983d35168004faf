# X24: sequence numbers and the limit of `endpoints`

**Found by** a model reviewer of the promises. docs/governance.md said that only the first of two simultaneous proposals commits, and allowed 8 `endpoints` per round.

**Cause and fix.** Sequence numbers count per authority, and the limit per depot. The page now says so.

**Test.** None, because only text changed. No cost.
