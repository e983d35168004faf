# Simulated units of the devnet

## Problem

`fedledger devnet` ran its simulated units with the load generator of `fedledger-bench`, so the product linked its 1,506 lines:
link shaping, half-open connections, storms, random blobs and shared patch bases. The devnet set 10 of its 29 options.

## Options

| Option | Result |
| --- | --- |
| One simulator in the product, with hooks for the benchmark | Not built. Faults and measurements enter at each stage of a round, so the product would keep a test hook for each. |
| A unit daemon for each simulated unit | Not built. Each fsyncs its files and collects the heap of the whole process several times per round. |
| **A loop on the public packages, as in `examples/unit`** | 186 lines. The load generator moved to `internal/bench/fleet`. The steps of a round are now written once more. |

`devnet --rounds 3` on six cores of a shared machine, alternating:

| | CPU time of all processes | Last receipt of the worst round |
| --- | --- | --- |
| Load generator | 47.6, 47.4, 49.0 s | 4.56, 4.07, 4.41 s |
| Own loop | 39.6, 40.4, 42.3 s | 3.41, 3.40, 3.33 s |

The new units do less: one that drops out does not sync first, and one downloads a candidate only in the round in which it scores.
