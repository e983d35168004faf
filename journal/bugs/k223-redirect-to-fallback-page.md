# K223: a continuous archive failed behind a redirect to the index page

**Found** by a model tester of [the fix for fallback pages](k211-fallback-page.md).

**Cause.** The response for the head was classified before its redirect was followed.

**Fix.** It is classified afterward.

**Test.** `TestArchivePassesOnAServerWithAFallbackPage`.

**Cost.** None.
