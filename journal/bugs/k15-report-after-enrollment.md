# K15: a unit that ran before its enrollment reported up to 288 rounds late

**Found by** a model tester of clients.

**Symptom.** Long after its enrollment, `replace-model` did not count the unit as ready.

**Cause.** Each refused report doubled the retry interval, and the enrollment did not end it.

**Fix.** An undelivered report is repeated when the unit registry changes.

**Test.** `TestEnrollmentEndsTheBackoffOfRefusedReports`.

**Cost.** A unit whose reports fail makes one more attempt after each enrollment, revocation or swap.
