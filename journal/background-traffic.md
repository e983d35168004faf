# Background traffic: refill, audits and readers

This follows [link-scheduler.md](link-scheduler.md). Figures are single runs of `fedledger-bench emulate` on eight cores of a shared, busy machine. The scenarios of `links/` were scaled to 200 Mbit/s, 2,000 units and 400 sampled, which keeps the roofline of a round.

Full size did not run. Beside three other emulations on 16 cores, the links carried under 1 MB/s, a load process exhausted its descriptors, and the first round was void. Four cores were too few for a scaled run: a healthy round took 41 s instead of 23 to 28 s. A healthy run that shared its eight cores with a full-size emulation saved only half of its updates.

## Ledger history

The requester limited itself to 8 MiB/s. That protected no sender: stores schedule block reads as public background traffic, and a hostile requester ignores its own limit. The limit is deleted. One request at a time would still spend a round trip on every 256 blocks, so eight ranges are fetched and verified ahead of the replay, on at most half of the cores.

Validators have no scheduler, and keep their budgets. They are asked only for the blocks that the replay waits for, because a discarded prefetch would waste a budget of 8 KiB/s.

On loopback, both daemons of a wiped depot had 100,000 blocks of full-size rounds 16.1 s after their start, instead of 19.7 s. All twelve daemons shared the eight cores. The deleted limit and the prefetch were not measured apart, nor on a link with delay. In virtual time, nine ranges take two round trips.

## Audits

The first guess was that an auditor does not leave a throttling depot. It does, once per round period. The cause was the opposite: during a round, honest depots delay and refuse blob reads, and the client demoted them for a whole period too. It then read every blob through the one depot that remained, which relayed those that it lacked, while the other links were nearly idle. One such audit, on four cores, took 97 s.

Blob reads now ignore every penalty except that for invalid data, and `hedge.Balancer` ranks the holders by measured duration and load. It replaces the estimator of the stores and the cost table of the refill. A running request counts with its age, so a source that stalls gets few further ones.

| Case | Before, s | After, s | Roofline, s |
| --- | --- | --- | --- |
| Virtual time, 600 blobs after four of five holders were busy | 31.3 | 12.4 | 12 |
| The same, and two of them stall | 31.4 | 20.4 | 20 |
| Emulated, healthy; different samples | 7.8, 8.0 | 6.6, 6.0 | 3.4 |
| Emulated, two throttling depots | 8.2, 11.9 | 6.5, 7.5 | 4.8 |

An audit that has not ended when the next round opens still waits for most of that round's transfers, by design. That probably explains the 41 s at full size: that audit started 12 s before a round of 26 s.

One result is unexplained. With a small model, 151 earlier rounds and the two depots of `links/catchup-hostile`, an audit took 24 s on nearly idle links. Two others took 3.6 and 6.9 s.

## Public readers

A trace of the scheduler's shares showed two faults.

- The config was a ledger object like any other, so it waited behind the readers. After a change of the parameters, sampled units were refused 10,000 times and could not train. The current config and roster are now control traffic.
- A model read that found the link idle was charged to the spare capacity instead of its allowance, although it did not wait for that capacity. Readers got twice the allowance, and the debt stopped all background reads for 20 s. One observer got its model 30 s late, probably for this reason.

| 500 readers per store; each change added to the one above | Rounds, s | Saved |
| --- | --- | --- |
| None; two runs | 41.9, 62.8; 42.6, 31.6 | 93%; 95% |
| Config and roster as control traffic (another emulation overlapped this run) | 35.5, 35.3 | 546 of 547 |
| The allowance is charged | 29.0, 28.9 | 546 of 547 |
| No readers; the second run with the first row's code and another seed | 23.2, 24.8; 27.9, 24.6 | All |
| 100 readers, after a warm-up round | 27.6, 27.5 | All |

At 200 Mbit/s, bulk reads keep 4% of the link, heads about 4%, and the three models of the allowance 4%. The readers also add half to the CPU time of the run. Halving `minSpareFraction` was rejected: in the scheduler's flood test, it left 0.6% of the link to audits.

The missing unit had been sampled in the abandoned setup round as well. In a run with 100 readers, it spent 29 s on the download for that round, which no longer had priority, and only then saw the next. A simulated unit ends a download only at the round's original deadline. This is not fixed.

## Catch-up

Nothing was changed. With 20,000 parameters and about 150 missed rounds, 1,000 units at 200 Mbit/s took 6.4 s and 70 KB, and 2,000 at 400 Mbit/s took 6.2 s and 71 KB. The storm of 1,000 extended a round of 3.6 s to 5.4 s. With 5,000 at 1,000 Mbit/s on the same eight cores, 3,803 finished, within 46 s, and the live round was void. That run may have overlapped another emulation.

In the storm, TLS handshakes were 34% of the stores' CPU time and summaries 7%. Fetching the consistency proofs concurrently would save a step, but needs more handshakes, so it was not built.

## Failed requests beside dead depots

A log of the failures of two rounds, 682 and 409, showed 14 cancelled uploads, and otherwise only TCP connections that the two dead depots refused. They come from the units that prefer those depots, and from downloads that wait for a turn and ask further depots. The first round has more because every unit polls for its opening. They cost the live stores nothing, so the report now has `refused_request_count` for error responses alone.

The first round took 37.1 s on four cores. That of release 0.1.0 took 40.8 s on eight, with 5,469 failed requests. The conditions differ too much to settle which is faster.
