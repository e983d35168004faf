# K302: a unit exceeded its monthly limit by up to 28% on slow links

**Found by** a model tester of the clients, with a packet-level link emulator.

**Cause.** Only bytes that the process read were counted. When a download changed its depot or was canceled, what that depot had sent ahead still arrived.

**Fix.** For each abandoned response, the limit also counts what TCP allows to be on its way: the initial window plus what the connection has received, and at most the rest of the response. A transfer starts only if it fits beside the most that such responses have cost in one round.

The first fix was up to 12% low, and one link delivered 2.07 MB at a limit of 2 MB. It took the bytes that the caller had consumed, which are none for a hedge that loses at once, although a whole window had arrived. It also omitted small responses, handshakes and timeouts.

**Tests.** `TestAbandonedBytesCoverWhatEachSourceCanHaveSentAhead`, `TestAbandonedDownloadCountsWhatIsOnItsWay`, `TestTransferMustFitBesideTheAbandonedBytesOfAnEarlierStep`.

**Cost.** The count errs high on slow links, so a unit near its limit stops training earlier.
