# K38: with two hung stores, an audit spent most of a minute on each round that expired during it

**Found** as a lead by a model tester of audits. With a retention of 16 s, `audit` had not finished after 110 s, as in 0.3.0.

**Cause.** The read of a blob waited for the timeouts of the hung stores, although the five others had answered that it expired. More rounds expired meanwhile.

**Fix.** The read ends when three depots claim expiry. As before, only a verified state makes that an expiry.

**Test.** `TestSilentDepotsDoNotDelayTheReadOfAnExpiredBlob`.

**Cost.** None.
