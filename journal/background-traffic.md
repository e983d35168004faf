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

## One queue for blobs and pieces

Figures in this section are from idle machines with eight AMD EPYC cores, unless marked as busy. Semicolons separate runs.

**Problem.** An audit had two downloads per core, whatever the round trip. Each was a race, which left a depot below about 0.6 MB/s, close to the rate of one CUBIC connection at 0.1% loss. Stores refused a blob read after 3 s.

**Design.** `hedge.Queue` gives each depot a window, and a depot with room takes the oldest job. It duplicates a job only if it would have delivered it twice, counting the age of its own oldest request, so equally busy depots duplicate nothing. An audit keeps up to 128 blobs in the queue, and a blob read waits at a store as long as its client does. The queue also replaced `flow.Stripes`.

| Measure | Before | After |
| --- | --- | --- |
| Audit of about 425 blobs of 2 MB at 200 Mbit/s, 0.1% loss, CUBIC and 80 ms, two throttling depots, s | 71.9; 70.6 | 17.8; 17.0; 20.1. With 192 buffers: 20.7; 17.1 |
| Peak memory of the auditing process there, MB | 385; 435 | 636 to 648. With 192 buffers: 825; 769 |
| Each further compact round from idle stores, 20 ms added to the auditor's requests, s | 2.04; 1.95; 2.19 | 0.32; 0.30; 0.35, or 87 to 101 s for a day |
| The same on loopback, s | 0.24; 0.23; 0.26 | 0.21; 0.20; 0.21 |
| Audit of a compact round at 10 Mbit/s, s | 35.4 | 27.2 |
| Worst publication of `publication-hostile`, emulated, s | 1.97; 1.03; 1.28 | 1.04; 0.88; 1.32 |

The lossy audit fills all five links for about 9 s. The ledger and the models take 5 s before that, and the last blobs of the throttling depots up to 5 s after it. Full size did not fit on these machines. The earlier 4.3 minutes for a day did not recur on loopback.

**Costs.** An interrupted blob is no longer resumed. The code grew by 252 lines: `hedge.Balancer` remains for ledger sync, which uses partial responses and so cannot duplicate requests, and for the blob reads of stores.

| Mistake on the way | Correction |
| --- | --- |
| A duplicate after 20 ms: jitter on loopback caused 5% more requests, and a round took 0.35 s | A delivery counts as at least an eighth of the initial estimate. |
| When all links slowed, idle relays overtook the holders and halved their windows: 2,389 requests for 1,400 simulated jobs | A relay waits 20 s more, and a depot that still delivers keeps its window. |
| Depots that failed and were asked again restarted the clock of a job forever | Only a first request restarts it. |
| Windows of 10 s made a single store refuse the other reads of the same audit | A window shrinks once responses begin after more than 1 s. |

### An audit through one store

At 100 Mbit/s this failed before the queue too. A response was ranked by its size times the open transfers of its address, so a model waited behind 100 MB of later blobs. On a busy machine, with each change added to the one above:

| Change | One auditor per store | Four |
| --- | --- | --- |
| None; the queue; its limit of 1 s | 0 of 2 passed with each | |
| A rank counts at most the open bytes of its address, and overloaded mirrors are retried | 3 of 3, at 94% of the link | 2 of 8 |
| A body from a mirror may pause for 30 s | | 8 of 8 |

A store could instead promote responses that have paused. That was not built, because slow readers would accumulate such priority.

### Saturated links

`overload/link.toml` still fails. Its blob probes passed in two runs; before, a run on a busy machine had eight failures. But three of its eight audits still outlast the retention of two rounds. The audit and the prober need 100 MB of the 470 MB that the links send per round.

| Share of readers beside a round | Saved in the four overloaded rounds | Audits passed |
| --- | --- | --- |
| 3 to 6%, before the queue | 262, 259, 247, 241 | 5 |
| 3 to 6%, kept | 269, 256, 257, 225; 263, 267, 260, 251 | 5; 5 |
| Weight 28 and `minSpareFraction` 0.25 | 230, 213, 203, 200 | 8, and every check |

The last row passes only because its own best round is lower. It would give any anonymous flood a fifth of every round.

At 10 Mbit/s, all 10 failed probes before and all 11 after are final probes of model files. One takes 7.1 s of the link, and the prober reads eight files at once, with 10 s for each. With one model probe per depot at a time, a run on a busy machine had no violation, but probed 495 replicas instead of 1,552.

### No gain

| Option | Without | With |
| --- | --- | --- |
| Readers also yield whenever the round uses a quarter of the link. Two rounds of 400 units at 200 Mbit/s beside an audit, two depots down, s | 30.0, 29.5 | 29.4, 29.9 |
| 32 instead of 12 replica streams per store. Transfer time of the lossy round of 600 units, s | 48.5; 55.7; 49.7; 47.4 | 48.4; 49.1 |

Those two rounds took 29.7 and 29.4 s without an audit beside them, and 30.3 and 29.3 s before the queue. Other traffic than the round's was 4.2 to 4.5% of the bytes beside an audit, and 0.9% without. With two throttling depots, single rounds varied too much to compare: 33.5; 36.1; 35.4; 36.5 s beside an audit, against 29.4; 33.3; 37.3 s before the queue, and 30.4 s with the first option. Without an audit, they took 36.5 s, and 31.5 s before.

In the lossy round, the estimated capacity was mostly above the link's and the queue short, so the rate controller is not its limit. In good runs, the incoming links carried 22 to 24 of 25 MB/s.
