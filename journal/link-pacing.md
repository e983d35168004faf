# Pacing on real links

[pacer.md](pacer.md) and [receipt-latency.md](receipt-latency.md) continue this entry, and replace several of its choices.

All figures are full-size rounds on seven virtual machines with capped links, 20 ms apart, in which
2,000 units download the model and about 1,400 upload. Rows are single runs of one to three rounds,
and machines differ by up to 15%, so small differences are noise.

## Problem

The roofline counts what a depot sends. But a depot also receives five sevenths of all blobs, which
takes 16 s at 1,000 Mbit/s, and its incoming direction was idle for the first 5 s while 2,000
downloads filled the outgoing one. Interface counters showed 125 MB/s and then 105 MB/s. All units then
held the model at once and cycled through the depots: 35,000 to 50,000 refusals a round.

## Steps at 1,000 Mbit/s

| Change, added to the one above | Round time | Refused requests | Finding |
| --- | --- | --- | --- |
| Download slots shrink with the queue of uploads | 24.0-24.5 s | 30,000-37,000 | No effect on the first seconds: waiters started without a slot after 3 s |
| 8 slots of 250 ms instead of 32 of 1 s; no such start while uploads wait | 23.6-24.6 s | 26,000-31,000 | My wrong guess. A handler returned when its data was in the link's queue, so slots limited nothing |
| A slot is held until the client has acknowledged the data | 21.6 s; 25.8 s with one straggler | 3,000 | Uploads run at full rate from the second second |
| Leases are renewed on a congested link | 22.7-23.9 s | 3,900 | For thin links, below. The period was 34 s, and audits overlapped the rounds |
| The same with a period of 50 s, and the pauses below | 21.6-21.9 s | 3,700 | |
| Two later runs, after the fixes to failover and repair | 21.2-24.4 s | 3,700 | A few late units set the time in three of six rounds |

The baseline took 23.2 to 25.3 s on the same machines just before, with 41,000 to 56,000 refusals. The
median round gains about 0.7 s and the worst 0.8 s; on four cores the gain is 5 s. The 21.9 s run was the
best of three, and it may have been luck. The late units are the next thing to trace.

## Thin and unequal links

A lease that expires tells a slow reader from a fast one, but not a slow reader from a full link. At 200
Mbit/s every lease expired, hundreds of downloads ran at once, and half of the units learned of the
round 32 to 48 s late. The round trip of the liveness probes tells the two apart without knowing the link's
rate: if probes to nearly all depots are delayed, the queue is ours. Leases are then renewed, and waiters
are sent to another depot, which also moves units off a slow favorite.

| Setting | Before | Leases renewed | At least 12 transfers instead of 8 | Pauses between refused requests |
| --- | --- | --- | --- | --- |
| 200 Mbit/s | 123 s | 114 s | 113 s | 112-127 s |
| 200 Mbit/s, two down | 78% saved in 170 s | 166 s | 172 s, 98% saved | 168-178 s |
| Unequal | 62 s | 44 s | | 43-47 s |

The "Before" runs also had a setup that was too short, which delayed their first round, so they overstate
the gain. Twelve transfers changed nothing measurable. The pauses cut refusals with two depots down from
154,000 to 47,000 and saved the last 2%, but gained no time, and may have cost some. With five depots each link is saturated in
both directions: one sender had 27,000 TCP timeouts over four runs and averaged 20 of 25 MB/s. The next step
would be to pace replication by the measured queueing delay, instead of by transfer duration.

## Catch-up storm

Returning units download the same 8-bit file as sampled ones. Sampled units now send `Priority: u=1`. The
header is voluntary, because a unit that lies gains only what a flood gains. The live round was 6% slower
during a storm; there is no run without the header.

## Options

| Option | Measured | Decision |
| --- | --- | --- |
| `write_quorum` 3 at 200 Mbit/s | Transfer 69 s instead of 110 s, but publication 7.8 s instead of 3 s: with 35 holder sets a depot lacks 20 sums | Five stays. Three survives two faults in all, not two liars and two outages |
| `min_block_interval` 50 ms instead of 250 ms | Receipt p99 0.85 s instead of 0.87 s, with cellular units | 250 ms stays. The tail is replication on single slow machines, and more blocks would exceed 2 MB of ledger per round |
| Streaming replication | Not built. Store-and-forward takes 0.19 s from the last byte to the certificate, which bounds the gain | It would hold four peers' slots for the whole of a cellular upload, with bytes that no hash has checked. It cannot shorten a saturated round |

## Runs that did not count

- The first run with machine faults had a 50 s period. A partition prolonged a round, and the previous
  round's blobs expired before its audit ended. The same faults with a 65 s period and a new seed passed.
- Three rounds at 200 Mbit/s with two depots down and a 180 s period took 170 to 178 s and saved every
  update, but left the audits no bandwidth. With a 230 s period, two rounds took 175 and 178 s and passed.
