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

## The round of 168 s

One of three rounds at 200 Mbit/s with two depots down took 168 s instead of 148 s, while one link stayed full for
40 s. This and the next section use a 60,000-byte MTU and 50 ms queues, like the virtual machines.

- Wrong guess: the baseline of the round trip drifts into the queue. With four times the drift, a round took 156 s
  and no link stayed full, because the queue empties every few seconds.
- Forcing one store to ignore the delay reproduced it: 166 s, with a receipt p99 of 29 s. Its estimated capacity grew
  without bound, and with it the downloads and uploads that it admitted.
- Three ways to bound that estimate cut utilization under jitter to 72-76%, and were dropped.
- Kept: the rate stays unbounded, but admission follows the measured throughput. The forced run took 157 s, with a p99 of 11 s.

## The receive window

The pacer controls only the outgoing queue. At 200 Mbit/s the incoming one dropped 9% of its bytes, because
several senders chose one receiver at once, and each retransmission used an outgoing link again. A limit on the
receive buffer bounds every sender, including units. One run per cell, with `tcp_rmem` as the limit:

| Buffer | 200 Mbit/s, two down, 800 sampled | The same, 1,500-byte MTU and 200 ms queues | 1,000 Mbit/s, full size, two rounds |
| --- | --- | --- | --- |
| Automatic | 62.2 s | 60.1 s | 20.6-21.5 s |
| 512 KiB | 58.5 s | | 19.3-19.9 s |
| 384 KiB | 54.9 s | | |
| 256 KiB | 56.3 s | 56.6 s | 20.7-21.6 s |

Listeners now set 416 KiB, the most that a default `rmem_max` permits. That slowed each replica, so at 1,000 Mbit/s
downloads ran ahead again. Raising the transfer limit there from 32 to 40 cut healthy rounds from 20.9-21.2 to
19.5-20.4 s, and those with two depots down from 28.1-28.5 to 26.8-27.4 s.

The cost is a limit per connection of one buffer per round trip. Depots more than 20 ms apart were not measured.

## Byzantine depots

99% of the receipts came within 29 to 35 s, and the last after 34 to 42 s. Traces of the last units showed three causes.
Each row is one full-size run of three rounds; the worst round depends on single units, so it hides the gains.

| Change, added to the one above | Effect | Transfer time |
| --- | --- | --- |
| None, two runs | Units waited up to 12 s more after a timeout, because honest depots reported old replication jobs | 33.5-42.3 s |
| Only attested transfers set the hedge delay. Failures used to extend a hostile depot's time. | Those waits fell to about 4 s. It also allowed a [livelock](faults.md), now fixed. | 33.3-41.3 s |
| A unit measures its downlink over the second half of a download, after the pacer's queue | Undetected throttled uploads of 15 s: 22 to 8 | 37.5-38.5 s |
| The receive window | 8 to 0 | 36.6-45.8 s |
| The higher transfer limit and the fix of the livelock | | 35.3-38.1 s |

The third cause remains. A hostile depot is rarely busy, so some of the last units try both, and lose at least one
failover timeout at each. Returning to the busy depots after a timeout gave 38.5-44.1 s against 35.5-47.2 s on virtual
machines, and was dropped. Uploading to two depots at once would cost cellular data, and was not built.

## Several stores

The tenfold scenario took 84, 65 and 67 s on four-core machines, which were 80 to 90% busy, mostly in the kernel. For the last
10 to 15 s only the first store of each depot worked. Those share a machine with a validator, and equal store names gave an update
the same position in every depot, so neither a unit nor a replica could leave the slow stores. That run also lost two
audits to a retention of two rounds.

The rendezvous hash now includes the depot index. With two stores per depot and 1,400 sampled units, one round each:

| Links of a depot's stores | Before | After |
| --- | --- | --- |
| 120 and 240 Mbit/s | 61.5 s | 48.9 s |
| 200 and 200 Mbit/s | 37.2 s | 36.7 s |

The tenfold scenario then took 50 s, but on eight-core machines, so its gain mixes both changes.

## Memory

With unequal links, the favorite store held 14,000 connections of 40 KB each. Its live memory reached the limit of
600 MiB, and the collector ran continuously. Keeping the limit a sixth above the live memory cut its CPU time for two
rounds from 372 to 96 s and raised its peak from 771 to 825 MB. Transfer time did not change measurably.

## Catch-up storm

The live round was 14% slower during a storm. I suspected the storm's model downloads, and gave them one slot while
uploads waited. The round was still 13% slower, so that was dropped. The whole loss is in the first three seconds,
when links are mostly idle and the returning units sync. Whether stores or the load generator limit then is not isolated.

## Runs that did not count

A first run with 2,000 uploads at 200 Mbit/s was ended by a timeout outside the scenario, after rounds of 190 and 196 s.
Three emulated networks on six cores starved each other, and saved 8 to 29% of their updates.
