# X8: a future `--until` in `archive`

**Found by** a model reviewer of the promises. The changelog of 0.3.0 said that it fails "also in `archive`", but `archive --follow` runs until that date.

**Cause and fix.** The entry meant exports, and now says so. docs/archives.md names the difference.

**Test.** None, because only text changed. No cost.
