# K341: one mirror's answer for the index failed an audit beside a healthy store

**Found** by a model tester of [the fix that caused it](k225-writer-time-of-another-mirror.md). `audit --until` and `archive` failed if the first `--store` answered `/v1/archive` with status 400, 401 or 500, or with another body.

**Cause.** Only the mirror of the head was asked.

**Fix.** After a failure, the other mirrors with that head are asked, and then those whose smaller head is current. An older mirror says nothing about the age of the head, so it is not asked.

**Test.** `TestUnusableIndexOfOneMirrorDoesNotFailAnAuditBesideAnother`.

**Cost.** A retryable failure delays the audit by 10 s.
