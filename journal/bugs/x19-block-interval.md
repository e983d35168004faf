# X19: the range of `--min-block-interval`

**Found by** a model reviewer of the promises. The help said "at most 0.1 periods"; docs/protocol.md, at most 5 s and a quarter of the period.

**Cause and fix.** The help described the default as if it were the range, and now states both.

**Test.** None, because only text changed. No cost.
