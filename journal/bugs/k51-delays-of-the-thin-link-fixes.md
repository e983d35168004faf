# K51: two delays that the fixes of H1 and R18 introduced

**Found by** the model tester of those fixes, by reading. Both were reproduced in one process.

| Delay | Cause | Fix | Test, which fails without it |
| --- | --- | --- | --- |
| A large proposal waited up to 50 s after all validators had restarted | A store notices a restart only through a failed request, and had none open between two copies | It keeps a request open while a large entry is pending | `TestLargeEntryIsRepeatedSoonAfterAValidatorRestarts` |
| A silent bootstrap peer added 5 s to every step of a catch-up | Each step asked all of them for their stores | The answers are kept for 30 s | `TestSilentBootstrapValidatorDelaysOnlyTheFirstOfConsecutiveSteps` |

**Cost.** One empty request per validator every 2 s while a large entry is pending.
