# K225: the writer's clock came from the first `--store`

**Found** by a model tester of [the fix that caused it](k220-mirror-drops-writer-time.md). An archive before a live store failed an audit with `--until`, and the reverse order or a status 503 passed a range that it lacked.

**Cause.** The index was requested from the first source, whichever had served the head, and every failure counted as absence.

**Fix.** The mirror of the head is asked. Only status 404 or 403 and a fallback page count as absence.

**Test.** `TestWriterTimeBelongsToTheMirrorOfTheHead`.

**Cost.** None; the depots are no longer asked.
