# K508: one invalid head turned an outage into a verification failure

**Found by** a model tester of the core, in a random run. Four stores were down, two served valid heads, and one a changed byte. `audit` and `model get` exited with 1 instead of 3.

**Cause.** The error for too few heads took the class `ErrVerification` from any invalid source, although valid copies existed.

**Fix.** With a valid head and at most two invalid depots, the error is `ErrUnavailable`, and still quotes the invalid head.

**Test.** `TestInvalidHeadBesideTooFewValidOnesIsNoVerificationFailure`

**Cost.** None.
