# K302: a unit exceeded its monthly limit by up to 28% on slow links

**Found by** a model tester of the clients, with a packet-level link emulator.

**Cause.** Only bytes that the process read were counted. When a download changed its depot or was canceled, what that depot had sent ahead still arrived.

**Fix.** For each abandoned response, the limit also counts what TCP allows to be on its way: the initial window plus what the connection has received, and at most the rest of the response. A transfer starts only if it fits beside the most that such responses have cost in one round.

The first fix was up to 12% low, and one link delivered 2.07 MB at a limit of 2 MB. It took the bytes that the caller had consumed, which are none for a hedge that loses at once, although a whole window had arrived. It also omitted small responses, handshakes and timeouts.

The second fix let each short packet add a whole one to the window, and took any Content-Length. A third model tester showed that a hostile depot could then spend a unit's month with a header in single bytes. Short packets now add at most 12 KB per connection, and a response counts no more than its request accepts.

**Tests.** `TestShortPacketsAndAFalseLengthDoNotInflateTheAbandonedBytes`, `TestAbandonedBytesCoverWhatEachSourceCanHaveSentAhead`, `TestAbandonedDownloadCountsWhatIsOnItsWay`, `TestTransferMustFitBesideTheAbandonedBytesOfAnEarlierStep`.

| Measured with the tester's link emulator | Count above the delivered payload |
| --- | --- |
| Four lossless links of 250 to 2,000 kbit/s with a limit of 2 MB, three runs; they delivered 1.33 to 1.66 MB | 1 to 14% |
| Catch-up of 20,000 rounds at 200 kbit/s with dropped packets, two units, before the limit on short packets | 33 and 37% |
| The same at 500 kbit/s, and five rounds after it | 9% |

**Cost.** The count errs high on slow links, so a unit near its limit stops training earlier.
