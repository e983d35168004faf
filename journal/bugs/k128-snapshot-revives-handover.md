# K128: a store that started from a snapshot revived an old handover

**Found by** a model tester of the core. A depot had moved its store over 30 days earlier, and added a second one. `status` then called the handover incomplete, and `--wait` failed. Release 0.3.0 does the same.

**Cause.** A snapshot dates every removal since the last stored roster by its own block, and the replay of the gap kept that later date. The new store reported a recent handover, and its sibling none.

**Fix.** The replay replaces the date.

**Test.** `TestFilledGapRestoresTheTimesOfRemovals` fails without the fix.

**Cost.** None. A date that 0.3.0 has stored stops mattering 30 days after its snapshot.
