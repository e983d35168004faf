# K194: whole downloads still took rounds on a thin link

**Found by** a model tester of the [share of each unit](g9-whole-downloads-on-thin-links.md), on running daemons with links of 10 Mbit/s.

**Symptom.** Beside 60 compromised units, seven honest ones lost one or two of four rounds of 30 s. Rounds ended up to 20 s late.

**Causes.** In the first round, the stores admitted nearly all downloads before they knew their links, and those ran for minutes.

- Seven patches let only a few excess downloads wait, so each opening needed the start of another one, and none started.
- The downloads of a closed round kept its priority. They delayed the exchange of sums, so the next round opened late. Those that still waited went before the next round's.

**Fix.** An opening also passes after half a second without one. At the cutoff, running downloads become ordinary reads, and waiting ones are refused.

**Tests.** `TestOpeningsPassWhileNoExcessDownloadCanStart`, `TestDownloadsOfAClosedRoundDelayNeitherItsSumsNorTheNextRound`. With only the first part of the fix, the tester's script still
lost one round. With both, one run saved all updates of all four attacked rounds, after up to 26 of their 30 s.

**Cost.** A store opens a round for at least two units a second, whatever its queue of whole copies. A download that outlasts its round ends more slowly.
