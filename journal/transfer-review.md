# A review of the transfer path

The transfers of [transfers.md](transfers.md) were to need less code than release 0.1.0, and [need more](release-targets.md#size-of-flow-control). This review read them as a whole, for defects and for mechanisms to delete.

## Defects

Each was found by reading, and has a test in virtual time that failed before the change.

| Defect | In the test | Change |
| --- | --- | --- |
| A manifest kept the excess bytes of an earlier, corrupt response | One depot made `GetManifest` fail verification | It shares the download of other objects |
| Two sources took the turn from each other before either timed out | A read of a missing blob, and one from two slow mirrors, had not ended after 10 and 20 minutes | The lead keeps doubling while the same two alternate |
| A source that had failed was dropped while a slow one held the turn | 99 s instead of at most 26 s | `hedge.Run` asks it again while another source prolongs the transfer |
| The stores of one depot could hold all three polls for an overdue round | The round arrived 196 s late | One poll per depot |
| Progress reports had no limit | 1.5 MB received during an upload of 0.2 MB | 16 KiB per request, plus 1,792 bytes per segment |
| A carrier's reset of a poll was excused only before the round was due | 23 penalties for honest depots | One rule for all polls |
| A demotion erased a depot's failure count | Its next penalty did not double | The count stays |

I rejected two other ends of the alternation. Counting a lost turn as a failure ends honest downloads on a varying link. Not asking a source that has lost several turns lets a hostile one keep the transfer. With the doubling, the simulation's search of four generations returns the same results as before in all four rounds.

## Mechanisms that stay

Each row removes one mechanism from the simulation. Figures are transfer times in virtual seconds for seeds 1 and 2. Stalling depots serve 65% of each transfer.

| Removed | Reference, two stalling | Compact, two dead | Compact, two throttling | Unequal links |
| --- | --- | --- | --- | --- |
| Nothing | 25.4, 26.4 | 4.34, 4.37 | 4.55, 4.52 | 38.4, 44.2 |
| The limit on admitted blobs that wait for the link | 27.1, 27.1 | 4.37, 4.40 | 4.49, 4.41 | 38.6, 41.1 |
| The limit on downloads while uploads wait | 27.3, 25.6 | 4.57, 4.56 | 4.48, 4.39 | 40.0, 41.3 |
| A holder's lag per stream | 25.8, 25.1 | 4.40, 4.35 | 4.37, 4.36 | 45.5, 44.3 |
| Repayment of debt | 25.4, 26.7 | 4.34, 4.37 | 4.55, 4.52 | 39.7, 39.8 |
| Hedges after a burst | 25.4, 26.1 | 4.34, 4.37 | 4.36, 4.82 | 39.6, 41.0 |
| The minimum length of a compared turn | 26.0, 25.2 | 4.34, 4.37 | 4.46, 4.43 | 38.4, 44.2 |

I expected the backlog to have made the lag per stream unnecessary. Six further seeds on unequal links gave 38.5 to 39.9 s with it and 42.4 to 48.4 s without.

The last three are neutral here. But the simulation has no packet loss or CPU limit, and the first two of them were part of a change that [gained a second or more on machines](hostile-round.md). The third saves cellular units 3% of their extra bytes. They are the candidates for a measurement on machines.
