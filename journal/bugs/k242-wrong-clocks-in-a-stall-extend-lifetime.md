# K242: clocks that are all ahead in a stall extend the lifetime of a proposal (fixed in part)

**Found by** a model tester of the fix of [K109](k109-wrong-clock-extends-lifetime.md). All clocks stepped 20 days ahead, and then the stores restarted or the ledger stalled. `--expires-after 5s` signed an expiry 20 days later.

**Cause.** The stores could not tell that the clocks were wrong, so their median confirmed the author's.

**Fix.** Restarted stores [learn the step from their validators](k400-restarted-store-misses-clock-step.md). For a stall, `create` refuses if its clock is ahead of the last block by more than the lifetime and more than a day. It counts the rounds that full stores do not serve.

**Open below that, in a stall.** No rule can end it. Take a stall of two hours, and a proposal with a lifetime of one:

| History | Created | When blocks resume, it is |
| --- | --- | --- |
| 1 | At the end of the stall, with correct clocks | Valid, and perhaps the repair of the network |
| 2 | At its start, while all clocks were two hours ahead | Expired |

Every clock showed the same at the creation, and the blocks are the same, so the file and each verdict on it are too.

**An attempt for shorter stalls.** [A prototype](../alternatives/running-expiry.patch) added the total length of all stalls to the state, and signed a second expiry in the ledger time without them. Each case ran once on a test ledger, with a lifetime of one hour and clocks two hours after the last served block:

| Case | Right verdict | Now | Prototype |
| --- | --- | --- | --- |
| History 1 | Valid | Valid | Valid |
| Wrong clocks, a stall of 20 s, and a commit after 90 minutes | Expired | Valid | Expired |
| History 2 | Expired | Valid | Valid |
| Correct clocks; the author's stores lag behind running validators | Valid | Valid | Expired |

It mends a case with two faults and breaks one with a single fault, in which operators may need the proposal. It was not adopted. Counting from the last block fails in history 1 too.

**Cost.** After a stall of over a week, `create` needs a longer `--expires-after`.

**Tests.** `TestLifetimeDoesNotStartLongAfterTheLastBlock`, whose first part is expected to fail, and `TestRoundsThatFullStoresDoNotServeCountTowardTheStartOfALifetime`. One of them fails without the check, without either of its two limits, and without the unstored rounds.
