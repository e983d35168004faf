# Benchmark harness and devnet

## Starting a run without remote control

A run on several machines has no shared files and no control channel, but round 1 opens as soon as five validators start, and a unit needs a checkpoint before it can wait for a round. Measuring round 1 would mix 20,000 first syncs into transfer time.

| Option | Result |
| --- | --- |
| A start time on every command | Rejected without a trial: it guesses how long the fleet needs, and units still cannot sync before a block exists. |
| Setup rounds of 3 s until the observer commits the real parameters | Worked with 1,000 units and collapsed with 20,000 on a loaded machine: rounds saved 54, 0 and 847 of 1,400 updates. A unit's failover timeout is a fifth of the period, so at 0.6 s units tried every depot and kept each connection for 90 s. Stores sat at their limit of 15,000 connections, and the overload outlasted the setup rounds. |
| One setup round of 300 s, which the observer abandons after committing the parameters | Chosen. Stores peak at 4,000 descriptors, and every update is saved. |

The light client's idle timeout went from 90 s to 5 s in the same step, so the gain of each change alone was not measured. The catch-up scenario gets its 150 missed rounds by abandoning 150 setup rounds, which needs no short period and no tight clocks.

## Audit timing

A full round holds 14 GB, so `retention = 1` keeps two rounds on disk, and each round is audited while the next is open. The audit starts half a period after the opening. Otherwise its 2.8 GB would count toward the next round's transfer time. The load continues for up to 3 s after the last round, so that every publication competes with model downloads.

## Link emulation

`internal/bench/shaping` runs in the process and needs no privileges. It has one token bucket per direction, served in 17 KB segments, and delays writes in a queue. It caps the receive buffer at 64 KB, so that the kernel does not accept a whole upload ahead of the emulated link. It does not model loss or congestion control, so figures for real links come from separate machines.

## Devnet period

These trials were made when a default round of about 600 updates cost about 20 s of CPU in all processes together.

| Cores | Period | Arrivals | Result |
| --- | --- | --- | --- |
| 2, shared with other load | 7 s and 12 s | all at once | Every round void, with 12 to 332 updates. In a run with a 20 s period, a validator verified 1,067 certificates for 587 updates, because units failed over while commits lagged. |
| 2 | 16 s | over half the period | No void round; last receipt after 13.1 s in round 1, which includes every unit's first sync, then about 10 s |
| 32 | 4 s | over half the period | No void round; last receipt after 2.4 to 2.6 s |

Between the first row and the others, validators also stopped verifying a second certificate for a unit, and stores began to pack small blobs. Validators start after the stores and the fleet processes.

Three rounds of 16 s were too slow for a first run. A `perf` profile of two rounds on 2 cores was flat: TLS handshakes 12%, the Go runtime's monitor thread 10%, Ed25519 verification 10%, CBOR 8%, garbage collection 3%. Each row below is one run on a loaded machine, and includes the rows above it.

| Change | CPU s, two rounds and the audit | Kept |
| --- | --- | --- |
| None, under `perf` | 51.2 | |
| Simulated units inherit the watcher's view, instead of 3,000 handshakes in round 1 | 36.3; the absence of `perf` contributes | Yes |
| 1 ms of timer slack for the child processes | 32.4 | Yes, in the devnet only: benchmarks measure latency |
| `GOMAXPROCS=1` in each process | 30.7 | No; within the noise, and wrong for many cores |

Serving an unsigned head of height 0 would also have moved the first syncs out of round 1. It was rejected: a store with an empty disk would answer with it, and every reader would need an exception to the five-signature rule.

The period is now 3 s plus 21 ms per sampled unit divided by the cores. That is 12 s on 2 cores, where the last receipt arrives after 7.7 s and `--rounds 3` takes 39 s.

## The small scenario on two cores

`small.toml` costs about 95 s of CPU. On 2 cores shared with other load, with all units arriving at once, a 12 s period made every round void, 16 s passed once, and 22 s failed three times while the run got 1.1 to 1.2 cores on average. Late uploads time out and are retried, so an overloaded round costs more than a timely one. `cpu_seconds` therefore extends the period to 28 s and spreads the arrivals over 16 s. That passed one of two runs under similar load; it was not run on idle cores.

## Ports and orphans

A launcher takes a random range below the ephemeral ports and holds the UDP ports with the same numbers. That excludes other launchers while its children bind and rebind the TCP ports. Children have a parent-death signal rather than a pipe to watch, because a paused process cannot see a pipe close.
