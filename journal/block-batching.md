# The CPU time of the ledger

## Problem

With 1,400 uploads spread over 80 s, validators used 50 core-seconds per round, and committed about 410 blocks.
Signatures were only 11% of their profile. The rest was messages: a write, a wakeup and a cold decode cost about
0.4 ms together, in a virtual machine. So the changes below remove messages and wakeups.

## Each change

Core-seconds of seven validators in a whole run of about 105 s, with 2,000 units and 20,000 parameters. The variants
of a row ran once and simultaneously, on a shared machine with a load average of 50 to 210.

| Change | Workload | Before | After | Cost |
| --- | --- | --- | --- | --- |
| Extended batches: 404 to 114 blocks | Spread | 51.3 | 41.8 | Median receipt 0.12 to 0.43 s, p99 0.19 to 0.78 s |
| Unchanged heartbeats every `3H`, feed heartbeats every second, no keepalive beside traffic | Spread | 41.8 | 28.0 | A dead peer is noticed later |
| One write per peer and step | Spread | 28.0 | 27.9 | None, and no measurable gain |
| No periodic wakeups, heartbeats every `4H` | Idle | 13.2 | 11.1 | Stale after `7H` instead of `4H` |

Submissions at most every third of `min_block_interval` were timed alternately on a quiet machine, with four compact rounds
whose uploads arrive within 3 s. Validators used 44.4, 43.5 and 43.4 core-seconds before, and 34.0, 34.1 and 31.1 after.
The median receipt took 25 ms longer.

## Together

`scenarios/compact.toml` with 2,000 enrolled units on tmpfs, before the rewrite of the transfers. Three alternating runs on a quiet
machine of 32 cores, in which both workloads ran simultaneously. CPU time is in core-seconds.

| Workload | Measure | Before | After |
| --- | --- | --- | --- |
| One round of 100 s, spread over 80 s | Validators, whole run | 51.5, 50.1, 49.8 | 26.0, 25.1, 24.9 |
| | Depots, per round | 129, 122, 122 | 98, 97, 94 |
| | Blocks | 411, 417, 404 | 114, 115, 113 |
| Four bursts, 20 s apart | Validators, whole run | 46.5, 43.2, 43.5 | 28.1, 27.9, 27.1 |
| | Depots, per round | 47 to 68 | 42 to 45 |
| | Transfer time, s | 1.56 to 2.69 | 1.42 to 1.63 |

Validators use half, which misses the target of a third. An idle run still costs them 11 core-seconds, which includes their start
and the harness's sampling.

## When a batch ends

| Option | Assessment |
| --- | --- |
| A longer `min_block_interval` | Delays the last receipt of every burst, and changes no running network |
| Stores submit on shared clock ticks | Needs synchronized clocks. At six updates a second, seven stores have nothing to batch. |
| An interval in proportion to the round's age | Adds 0.5 s to a round of 26 s, and leaves 156 blocks in 80 s (computed) |
| **Continue while updates keep arriving** | A pause of eight mean gaps has probability e^-8 among random arrivals, and delays the last of n updates by 8/n of the transfer time |

The limit of 750 ms follows from units of release 0.2, which ask another depot after 1 s without a receipt. The last 10 s have no
extension, because stores start to aggregate after 500 ms without a block.

A simulation test then found extra blocks. A validator forwarded updates that were already proposed, and the recipient, which led the next
height, ended its batch for them. Only forwarded updates that are still pending now do.

## Saturated validators

The view timer started at `T` at every height and doubled after seven failed views. Once a block needed more than `T`, every height
repeated those views. The table counts the blocks in 75 `T` of one simulation seed, with each message and each write delayed by up to the stated time.

| Delay | `T/4` | `T/2` | `T` | `2T` |
| --- | --- | --- | --- | --- |
| Before, seven validators / five | 67 / 45 | 12 / 7 | 3 / 2 | 1 / 1 |
| After | 77 / 65 | 46 / 34 | 20 / 13 | 8 / 4 |

The next height now keeps a doubled timer while blocks are slow. Doubling after any three views was about as good, but made silent
leaders cost more than a scenario test allows. So only a view with a proposal counts three times.

## Not kept, or not built

- **Pebble's compaction scheduler wakes ten times a second.** Without that, an idle run cost 13.5 instead of 15.4 core-seconds in validators, and 17.9 instead of 20.1 in stores. The only way to turn it off is a constructor for tests, and a lost grant would stall all writes.
- **Fewer signature verifications.** The 42 per update in validators cost 1.8 core-seconds per round. Each validator must check for itself, and already does so once. Skipping votes that follow a certificate would save 0.2 (computed), and lose evidence of equivocation.
- **Fewer submissions while uploads are spread.** Each update still takes seven requests, an estimated 7 core-seconds per round in validators. Persistent streams should halve that. Submitting to the next three leaders only would add a retry interval beside hostile ones.
