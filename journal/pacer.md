# A pacer for the outgoing link

This follows [link-pacing.md](link-pacing.md), which paced by counting transfers and left 200 Mbit/s 13% above its
targets. Figures are single runs in network namespaces on one shared machine, with kernel TCP (BBR by default), a
20 ms round trip, 200 ms drop-tail queues and a 1,500-byte MTU unless stated. The emulator logs rate, queue and drops
of both directions, which the virtual machines did not. *Goodput* is the required egress per store over the transfer
time, in rounds of a quarter or half the full size; runs differ by about 5%.

## Problem

With two depots down at 200 Mbit/s, three of five links sent almost nothing for half of a round. One depot's outgoing
queue was full, so the acknowledgements of its incoming replicas were late. The senders shrank their windows, built
a backlog and refused uploads, which all went to that depot and kept its queue full.

## Design

Probes return the peer's clock, which splits the queueing delay by direction. The second lowest delay to the depots is the
store's own; a liar can hide a queue but not invent one. A controller keeps 28 ms in the outgoing queue, and the rest
waits in the process, ordered by start time plus a class offset. The estimated capacity sets the number of transfers,
uploads and downloads. This replaced two congestion signals and a special pause for publication.

## Steps

| Change, added to the one above | 200 Mbit/s, two down | 200 Mbit/s | 1,000 Mbit/s |
| --- | --- | --- | --- |
| Start | 72% saved | 16.5 MB/s | 73-77 MB/s |
| Windows do not shrink after a transfer of 1 s | 18.3 MB/s | | |
| Pacer, and download slots from the capacity | 19.1 MB/s; median receipt 3.9 s instead of 5.9 | 18.7 MB/s | 83-85 MB/s |
| Transfers from the capacity; fewer uploads on a full incoming link | | 18.1 MB/s, in a shorter round | 83-87 MB/s |
| No change: CUBIC between depots, which the benchmark bypassed | | 17.8 MB/s | 86 MB/s |
| Uploads plus backlog at a third of the transfer limit, not half | | 18.7 MB/s | 88-94 MB/s |
| Later hedges on saturated links; a shorter wait for admission | | 18.8 MB/s | 83-93 MB/s; 7 hedges instead of 71-94 |

CUBIC as the host's default gave 93 to 96 MB/s. Commit d9e025c requested it between depots, but the benchmark had its
own dialer, so no run used that option and its row shows only noise. It was removed unmeasured. A test now compares the
socket options of the benchmark with those of a daemon.

| Other change | Gain by itself |
| --- | --- |
| A higher threshold for leaving the preferred holders | 9-12 holder sets instead of 17-20; sums in 0.35 s instead of 0.45-0.67 s |
| The last waiting downloads move on after 0.5 s instead of 3 s, with shorter pauses | Full size, two down, 1,000 Mbit/s, 60,000-byte MTU: 30.0 to 27.7 s |

The second row explains the late units of the earlier entry. Units changed depots in step, and those of one depot were
always first in each queue. Once they were served, that depot was idle for 12 s while 600 units waited elsewhere.

At full size, a round took 23.1 s instead of 26.7 s at 1,000 Mbit/s, 111 s at 200 Mbit/s, and 149 s with two depots down.

## Virtual machines

Their links queue only 50 ms, and then dropped a fifth of all packets. The lowest of six delays rarely passed the
target, so the capacity was overestimated by up to 2.4 times and downloads ran ahead again: 113 to 118 s at 200
Mbit/s. The next variants use the second lowest delay, a stronger gain, and leases that last while uploads wait.

| Goodput | Before | Target 20 ms | Target 28 ms, kept |
| --- | --- | --- | --- |
| 1,000 Mbit/s, 1,400 sampled, two rounds | 101-106 MB/s | 94-99 MB/s | 105-106 MB/s |
| 200 Mbit/s, 800 sampled, one round | 19.1-19.3 MB/s at full size | 18.9 MB/s | 19.6 MB/s |

## Wrong guesses

- No limit until the first queue appears: 60 downloads per store started in the first seconds of a cold store.
- Restarting exponential growth after 0.6 s without a queue: the estimate overshot 2.5 times, again and again.
- Small windows towards slow depots: their incoming links are the bottleneck of unequal links, and went idle (25 s
  instead of 22 s at half size, on a busier machine).
- Counting jobs to detect saturation: a silent crash accumulates jobs too, and its hedges came twice as late.

## Limits

A delay-based controller yields to any other queue. In a fluid model, a constant extra 40 ms left 13% of the link. After
4 s of yielding without effect, the pacer therefore ignores the delay for 30 s, which keeps at least 80%.

A link that drops packets before it has queued 15 to 30 ms gives no usable signal. With 20 ms queues at 200 Mbit/s, goodput was
16.3 MB/s, against 15.1 MB/s before the pacer.

## Open

- One of three rounds at 200 Mbit/s with two depots down took 168 s instead of 148 s, while one link stayed full for
  40 s. Three ways to bound the capacity while the delay is ignored cut utilization under jitter to 72-76%, and were dropped.
- With Byzantine depots, returning to busy depots after a timeout gave 38.5-44.1 s against 35.5-47.2 s, and was dropped.
