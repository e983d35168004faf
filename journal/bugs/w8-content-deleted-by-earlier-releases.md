# W8: content that an earlier release had deleted counted as missing

**Found by** the work on the retention window, and recorded as open.

**Cause.** In protocol versions 1 and 2, void rounds count toward the retention in the state, and earlier releases deleted by it. Stores now retain by aggregated rounds, so a rebuilt one waited for content that no longer exists.

**Fix.** Such content is still fetched if any store has it. If every store denies it and the state has expired it, it is neither missing nor lost.

**Test.** `TestRoundsThatEarlierReleasesDeletedAreNeitherMissingNorLost`. No cost.

**What cannot change.** An audit does not fail for the absence of this content. By the rules of those versions it has expired, and an auditor cannot know which release ran.
