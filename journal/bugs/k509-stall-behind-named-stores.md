# K509: in a stall, `status --store` blamed the observer's link

**Found by** a model tester of the fix of [K500](k500-wait-with-a-named-store.md). With three validators stopped and seven named stores answering, the verdict was "0 of 7 depots answer. Check the link of this machine".

**Cause.** The answers of named stores belong to no depot, so they counted as silence.

**Fix.** The verdict says that no depot was asked, and how to ask them.

**Test.** `TestStallBehindNamedStoresIsNotBlamedOnTheLink`

**Cost.** None.
