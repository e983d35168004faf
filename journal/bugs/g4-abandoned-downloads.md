# G4: abandoned downloads voided rounds at idle stores

**Found by** a model tester of overload.

**Symptom.** 100 compromised units disconnected at the response header of each download. Honest downloads waited until the deadline.

**Cause.** The admission charged the link for the announced size, and never refunded it.

**Fix.** The admission charges at most 31 ms of the link, and the rest as it is sent. Closing a download refunds what is unsent. A refund
alone would have left the same attack to units that stay connected without reading.

**Test.** `TestDownloadsThatSendNothingDelayOthersOnlyBriefly`.

**Cost.** None was measured. Units that really read their three downloads still take that share of the link.
