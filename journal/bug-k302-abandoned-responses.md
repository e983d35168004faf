# K302: a unit exceeded its monthly limit by up to 28% on slow links

**Found by** a model tester of the clients, with a packet-level link emulator.

**Cause.** Only bytes that the process read were counted. When a download changed its depot or was canceled, what that depot had sent ahead still arrived.

**Fix.** For each abandoned response of a model download or a catch-up, the limit also counts what TCP allows to be on its way: the initial window plus as much again as had arrived, and at most the rest of the body.

**Test.** `TestAbandonedDownloadCountsWhatIsOnItsWay`. In the tester's case with a limit of 2 MB, four links delivered 1.83 to 1.99 MB, where they had delivered 2.01 to 2.55 MB (one run).

**Cost.** It is an estimate. It can count a download that a sampled round preempts twice, and it omits abandoned handshakes and small responses: the count was 0.2 to 12% below the delivered payload in that run. A second model tester measured a catch-up at 28% below, before its responses were included; that was not measured again. A response that ends by a timeout adds nothing.
