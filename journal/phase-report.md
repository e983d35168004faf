# The report shows where the time goes

## The problem

The [first table](where-the-time-goes.md) needed a temporary patch, an outside sampler and `perf`, so it was made once. A design change must be judged by the same table before and after, on one machine or on many. [phase-tables.md](phase-tables.md) has the results.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The link rate of the limit | The observer reads from each depot machine for 1.5 s before the first round. On links capped at 125 MB/s, the mean was 115 to 125. | The configured rate: the tunnels can be much slower. The highest rate during the rounds alone: a small workload never fills a link, so a slower product would get a more lenient limit. |
| A probe that is too low | A store's sustained rate replaces it. In one National run the probes gave 115 MB/s and the stores sent 122, so the limit was 48 s instead of 45. | Short windows, in which socket buffers accept more than the link sends |
| A depot's time | Each 0.2 s counts for the busiest of cores, link and fsync, by its utilization. The shares add up to one. | A threshold for "saturated", which the result would depend on. The three utilizations overlap, and are listed beside the shares. |
| What an idle depot waits for | The stages of the unfinished units in that interval | Hooks in the daemons, which every redesign would break |
| When a transfer starts | When 16 KiB have passed the unit's socket, which needs no event of the client | An update of 42 KB then fits the send buffer, so "sending" is 0 and its transmission is part of the wait for the receipt. |
| CPU of a machine | The parent and the load processes read `/proc/stat`, for the cores that the run may use | Reading it, or each thread's `schedstat`, in the daemons, whose CPU time is a result |
| Past copies | Files that one process per machine writes, load processes map and stores link | A set per process: 8.6 GB at 47.7M parameters, and 5.2 GB for National, by their sizes. Five National load processes and the observer now use 3 GB beside 5 GB of page cache. |

A wrong guess: the first version counted `fleet.arrival_seconds` as a wait for the download, which made it 93% of `small.toml`. It is now a stage of its own.

## Bugs of the harness

- **Expired content was reported as lost.** The final probe read the ledger only between passes, and after its timeout with a context that had ended. The checker therefore lacked the block that expired what the last pass had asked for. Blocks are now read beside the probes and once more at the end.
- **An interrupted probe gave violations**: stores that had no time to answer, and heads beyond the recorded blocks, which were verified with outdated keys. The report now says "incomplete", and the command still fails. Replicas that the timeout left unrequested passed silently, and are now counted.
- **A model file had 10 s, whatever its size**, and all its ranges were requested at once. Each 16 MiB now add 10 s, so files up to that size are checked as before. On links of 50 Mbit/s, concurrent probes of 35 MB files still time out.
- **`connections_per_unit` fell under overload**, because a missed round had no traffic, and a unit that was still waiting at the end had no event.
- **A long stall passed.** With 560 MiB free and 40M parameters, release 0.4.0 stalls for 41 s, which now fails `checks.max_stall_seconds`. Its default of 30 s is three times the longest publication of the Large workload.

## Checks of the new faults

Release 0.4.0 on four cores of a busy machine, one run each.

| Scenario | Round times, s |
| --- | --- |
| 1,000 of 2,500 units, 250,000 parameters; in the second round, `jitter` stops all stores for 30 of every 70 ms | 3.0, 16.4, 5.8; 92% saved over the three |
| 100 units, two depots down, and one validator with an fsync of 0.5 s through `limits.depots` | 9.9, 14.7 |
| `storm-reduced.toml`: before, in and after the storm | 3.0, 11.5, 2.4. All 4,000 caught up, in 4.2 s at the median and 15.7 s at p99. It shows the storm's cost, but no collapse. |
| `large-reduced.toml` | 7.0, 6.9 |
| `reference-reduced.toml`, with a limit of 28.6 s | 43.8, 43.8 |
| `national-reduced.toml`, a later build with notices and streaming, with a limit of 15.7 s | 18.9, 19.6 |

## The report of a million units

Merging and checking the 3 GB of a Storm run takes over four minutes, on about one core. The checker sorted a million units twice per round, and now keeps only the lowest scores. The next such report still took 261 s, so that was at most a small part of the cost. It has not been profiled.
