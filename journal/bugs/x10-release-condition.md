# X10: when a candidate is released

**Found by** a model reviewer of the promises. docs/releases.md and the tutorial said "if it is no worse". `ungated` is released unchecked, and `not_better` replaces an untrained model, as in every devnet.

**Cause and fix.** Both pages summarized the rule without its exceptions. docs/releases.md names both, and the tutorial the one that a devnet meets.

**Test.** None, because only text changed. No cost.
