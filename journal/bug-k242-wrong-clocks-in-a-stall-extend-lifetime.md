# K242: clocks that were all ahead still extended the lifetime of a proposal

**Found by** a model tester of the fix of [K109](bug-k109-wrong-clock-extends-lifetime.md). All clocks stepped 20 days ahead, and then the stores restarted or the ledger stalled. `--expires-after 5s` signed an expiry 20 days later.

**Cause.** The stores then cannot tell that the validators ignore the step, so their median confirms the author's clock.

**Fix.** `create` refuses if its clock is ahead of the last block by more than the lifetime and more than a day. It counts the rounds that full stores do not serve.

**Open below that.** Such clocks give the same evidence as a stall of that length. Counting from the last block would be safe, but after a real stall each short lifetime would end before the ledger resumes, also that of a proposal that repairs it. The command prints the date.

**Cost.** After a stall of over a week, `create` needs a longer `--expires-after`. **Test.** `TestLifetimeDoesNotStartLongAfterTheLastBlock`, whose first part is expected to fail.
