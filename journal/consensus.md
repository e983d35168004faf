# Consensus

## Problem

Seven validators must order small records with two of them Byzantine. A receipt needs one
block with its own commit certificate, two crashed depots must not slow commits, and a
validator may return with an old or empty disk.

## Protocol

Only single-shot Simplex with PBFT's phases was built; the others were rejected on paper. A
stable PBFT leader can run just under the timeout, Tendermint pays several timeouts per failed
leader, and chained HotStuff needs filler blocks before a block is final.

## Decisions

- **Receive stores, Tick decides.** Every rule is a condition on stored messages, so message
  order, restart and the end of an abstention need no code of their own.
- **The view is derived**: the lowest view above the highest prepare certificate that has no
  timeout certificate. Jumping on any timeout certificate would leave a leader without the
  certificates that it must attach.
- **Stale leaders are skipped before a block is due**, two at once. Sending the next height's
  timeout vote with the commit vote would save one more delay, but it breaks the bound M+2 of
  the restart rule. Skipping stops above two stale peers, or views could pass without a timer.
- **Heights are never trusted.** A restart response counts once sync has reached its height,
  which also works across validator sets that the asker does not know yet.
- **Only overdue entries are forwarded.** Stores submit to all validators, so forwarding at once
  would send the leader six more copies of every entry.
- **The receiver dials.** Only it can see that a stream is silent, so recovery from a partition
  does not wait for TCP's retransmission backoff.
- **The latest checkpoint is written with the next block**, not with an fsync of its own.

## What was wrong

- An entry held by fewer than three validators waited for the 5 s idle block behind each silent
  leader: too few timers ran to end the view. A directed scenario found it. Random seeds could
  not, because they resubmit to other validators. An ignored entry now goes to all validators.
- A malformed message of 2.4 MB allocated 454 MB, because the CBOR decoder continues after an
  error. Lists of entries and certificates now stop at the first bad element.
- On two saturated cores, units failed over and each validator verified 1,067 certificates for
  587 updates, which starved its heartbeats. Known updates are now skipped, and submissions
  leave one core to the engine. The gain was not measured separately.

## Simulation

Seeds 1,000 to 50,999 passed: 489,332 blocks, 53,112 rounds, 6,556 validator changes, views up
to 26, and full progress at most 2.7 s after the faults ended (view timeout 160 ms). A seed costs
about 55 ms of CPU, and seeds 1,000,000 to 1,999,999 later passed on 200 cores in about six minutes. The checker reports a fork as soon as
the honest commit votes and all Byzantine keys could certify two blocks, whether or not the
attacker does so.

Seeded bugs, and how many of 300 seeds caught each:

| Bug | Seeds |
| --- | --- |
| Quorum of 4 | 300 |
| Vote sent without a record | 300 |
| Commit vote and timeout vote in one view | 254 |
| No resend while stalled | 166 |
| Votes not restored after a restart | 145 |
| Entry signatures not checked | 12 |
| No upper bound on block time | 6 |
| Abstention through M | 5 |
| Re-proposal of another block | 4 |
| Timeout certificates not counted | 1 |
| Sync without certificate check | 1 |
| Abstention through M+1 | 0; a directed scenario catches it |
| No forwarding | 0; a directed scenario catches it |

The first scenario for M+1 passed with the bug, because the wiped leader had nothing to propose.

## Latency

`BenchmarkSubmitToCommit`: seven daemons in one process, one ext4 disk, 32 cores of an AMD EPYC
with heavy other load (load average 30 to 100). Ranges of three runs, in ms:

| Live | Load | p50 | p99 |
| --- | --- | --- | --- |
| 7 | 100 entries/s | 8.6-15.3 | 30-51 |
| 5 | 100 entries/s | 9.0-13.5 | 32-66 |
| 7 | Burst of 1,400 | 350-582 | 353-582 |
| 5 | Burst of 1,400 | 334-428 | 334-428 |
| 7 | Burst of 14,000 | 2,873-3,029 | 3,379-3,414 |
| 5 | Burst of 14,000 | 2,097-2,928 | 2,521-3,357 |

A commit is four fsyncs and three message delays in sequence. A burst needs six signature checks
per entry at each validator: at 70 us each, 41 core-seconds for 14,000 entries at seven
validators. curve25519-voi with the standard library's verification rule took 43 us in the same
microbenchmark, and was adopted later; see [single-machine.md](single-machine.md).
