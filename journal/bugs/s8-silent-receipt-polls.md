# S8: a unit waited 100 s for its receipt after a power loss at the depots

**Found by** a model reviewer of the fault handling, by reading; the test reproduced it.

**Symptom.** Connections to stores that had lost power stayed open and silent. With a receipt poll at every honest depot, the unit learned its outcome only from the TCP keepalive.

**Cause.** An open poll was reused however old it was.

**Fix.** Every 25 s, a submission replaces the oldest unanswered polls of three depots, of which one is honest. A shorter interval was rejected, because the stores may only be overloaded.

**Test.** `TestSilentReceiptPollsAreRenewed`. Without the fix, and without a keepalive, the outcome came 308 s after the outage.

**Cost.** Three handshakes every 25 s for each unit that waits for a receipt during a stall.
