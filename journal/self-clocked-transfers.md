# Self-clocked transfers

## Problem

In 0.2.0, six gates admitted an upload, and timers started duplicates. With a saturated processor or disk, rounds
saved nothing.

## Design

- `pacing.Admission` is the only queue of sampled units. Later stages go first: uploads, downloads, opening polls.
- Each holder has a `flow.Window` that follows the delay of its acknowledgements, whichever resource causes it.
- A replica gets a duplicate only if the others have overtaken it and a spare depot has room.
- A unit keeps three opening polls, and sends a depot nothing more until that has answered.

| Tried | Why it failed |
| --- | --- |
| Charge a window only for bytes that have arrived | The windows inflated. |
| Send the oldest job first | It hid the queue from the delay. |
| Judge holders only by relative lag | It missed equally thin links. |
| Close the connection of a declined grant | It caused false failures. |
| No downloads while uploads wait | The stages alternated. Without any limit, downloads took the link. |

## Stripes or one source

All figures below come from seven virtual machines with 8 cores, disks, 1,000 Mbit/s tunnels, 20 ms and BBR, whose
processors can differ by a factor of two. Each cell is one run. [A patch of f716018](alternatives/striped-downloads.patch), commit 9d4a5d1, downloads a
unit's copy from three depots at once. Striped uploads were not built.

| Transfer time, s | Stripes | One source |
| --- | --- | --- |
| Compact, healthy | 3.53, 3.57, 3.22; 10.5 requests per unit; 86-90 core-seconds | 3.22, 3.30, 3.34; 6.2; 79 |
| A reduced reference round, two hostile | 13.51, 15.46; 18.7; 195-215 | 14.63, 14.75; 11.7; 193-200 |

One source stays: it is as fast, and cheaper. In that reduced round, 3 streams per holder with a `windowDelay` of
100 ms took 16.2 and 15.2 s, 8 with 140 ms 17.5 and 14.4, 5 with 300 ms 14.0 and 14.3, and 12 with 300 ms 14.2 and 13.6.

## Against 0.2.0

| Round time, s | 0.2.0 | 22be802 | Target |
| --- | --- | --- | --- |
| Reference, two throttle, period 40 s | 28.4, 26.3, 26.0 | 28.3, 27.6, 28.4 | 26.5 |
| Reference, two stall | 26.5, 26.7, 27.7 | 27.6, 25.9, 26.2 | 26.5 |
| Reference, healthy, period 32 s | 21.4, 21.0, 22.2 | 22.0, 20.1, 20.4 | 19.5 |
| Compact with 254 KB, two throttle, period 14 s | 6.4, 5.2, 4.5 | 5.1, 4.9, 4.5 | 4.3 |
| Compact with 42 KB, period 8 s: healthy / two throttle | | 2.2, 2.1, 2.0, 2.1 / 4.3, 2.8, 2.5, 3.9 | 1.5 / 2.0 |

The reference runs of 22be802 had three load machines, and all others seven. Three were the bottleneck with 42 KB.

**Beside throttling depots, the new path is slower, and a unit moves 4.29 instead of 4.17 MB.** Downloads end after
19 s. Uploads wait 7 s for their admission, and the last 8 s carry only replicas, for which the incoming links bind.

Starting downloads at `downloadGain / (1 + waiting uploads / k)` of the link spreads them over the round. With the
shorter turns of 3f0f801, transfers beside throttling depots took 27.2 and 26.0 s at k = 2, and 27.7 and 25.1 s at
k = 8. The extra bytes remained, so the long wait does not cause them. Three of six compact transfers took 5.8 s, and
the runs do not tell which of the two changes causes that. The rule is therefore not adopted yet.

## Holders earn their replicas

One entry store with 200 blobs of 2 MB, two faulty holders and a suspect honest one took up to 1.13 times the link's
time. A trace showed three causes. Acknowledgements opened the windows to 36 jobs before the first attestation was due.
The honest depot regained one replica at a time. And `transfersim`, ported to this design, showed 600 duplicates in a
healthy round, mostly of replicas that were over half complete behind a busy incoming link.

Each row adds to the one above. The last two columns are rounds of `transfersim` with three seeds, in virtual seconds.

| Change | Never attests | Attests after 0.5 s | Reference, healthy | Unequal links |
| --- | --- | --- | --- | --- |
| Before | 1.115 | 1.109 | 20.8, 20.8, 20.8 | 22.4, 24.5, 25.0 |
| The backlog of a holder is at most 12 MB plus what it has attested in the round | 1.063 | 1.120 | | |
| A suspect gets twice what it has attested since its waste, and a probe while it is needed | 1.066 | 1.120 | 19.5, 19.9, 19.9 | 19.1, 20.6, 19.8 |
| A replica that progresses has the time in which its duplicate would catch up | 1.066 | 1.120 | 19.5, 19.3, 19.1 | 18.6, 18.4, 18.0 |
| A replica gets 16 segments, and four per acknowledged one; probes also while slow holders limit the admission | 1.081 | 1.072 | 19.1, 19.4, 19.2 | 17.6, 18.8, 17.9 |

| Tried | Why it failed |
| --- | --- |
| A `windowDelay` of 100 to 200 ms, or half the overtaking lag | Above 1.10, and the latter halved the rate beside thin links. |
| Slower growth of a window, or whole blobs as its backlog | Still 30 to 33 jobs, and thin links lost 30 to 55%. |
| Always 16 unacknowledged segments | The duplicate of the last job took four round trips, and missed its limit. |

Holders that stop attesting in the middle of such a burst cost 1.11, before 1.10: their credit is then large.

## Resumed downloads start newest first

I expected replicas to throttling holders to explain the slow hostile round. They were 1 to 2% of the replica bytes. In
the simulation, the honest links instead idled for six seconds with 700 downloads in each queue. A throttling depot had
moved each unit more than four segments beyond its queued offset. The unit declined the response and queued again, and
each declined start used up the link time of a whole download.

| Reference round, virtual seconds, three seeds | Two throttle | Two stall | Extra KB per unit, throttle |
| --- | --- | --- | --- |
| Oldest first | 31.7, 38.3, 36.9 | over 40, 39.6, over 40 | 237 to 262 |
| Refund the unsent bytes of a start | 32.2, 33.8, 31.7 | 31.7, 33.9, 31.2 | 419 to 452 |
| Newest first (chosen) | 27.6, 27.2, 28.5 | 34.1, 26.6, 26.7 | 185 to 188 |
| Both | 29.2, 26.1, 27.5 | 31.2, 26.9, 26.4 | 184 to 192 |

Once the simulated units also demoted overtaken depots, as real ones do, oldest first took 35.2 to 35.5 s and 34.1 to
34.7 s, and newest first 26.6 to 27.5 s and 26.7 to 26.9 s. Compact rounds did not change beyond their noise. The
simulated hostile depots answer every request at once, so they capture more units than those of the benchmark.

## Small transfers beside hostile depots

With 42 KB updates and 220 KB downloads, 99% of the units had their receipts after 1.5 to 1.7 s, and a few set the round. Each row is
one run of four rounds on the separate machines. A period of 8 s with the timers of 300 s lets the throttling depots deliver 21 KB/s,
close to the rate that those timers accepted, which is worse than any scenario file.

| Change | Timers | Transfer time, s | Kept |
| --- | --- | --- | --- |
| Start | 8 s | 2.8, 2.6, 2.6, 2.4 | |
| A leader gets `T/8192` instead of `T/1024` per pending entry, and a small upload may start again anywhere | 8 s | 2.9, 2.6, 1.9, 3.3; in the first round, nine tenths had receipts after 1.7 instead of 2.4 s | Only the first |
| The upload starts from the download's burst rate | 300 s | 6.7, 6.5, 6.5, 6.7 | Replaced |
| It starts from the download's mean rate, and a source gets three hedge delays instead of a hundredth of the period | 300 s | 2.7, 2.9, 4.1, 3.2 | Yes |

The last row costs slow units a comparison of depots once. With unit links of 0.1 to 10 Mbit/s and no unit that knew its rate, a saved
update moved 403 instead of 400 KB, and the slowest receipt came after 64 instead of 47 s (one round each).

About three units per round still take 1.6 s from their last byte to the receipt, and send one segment twice. Neither the rule against
repeated segments nor an unknown rate explained them. Asking a fourth depot later did not lower the reference round's bytes (4.19 and 4.18 MB either way).

## Thin links

The pacer assumed at least 3.5 MB/s. On a thinner link it never made a write wait, so every opening poll was answered, and all transfers
shared the link until the deadline. Single runs with links shaped in the process:

| `minCapacity` | 8 Mbit/s, two down, saved | 10 Mbit/s, two hostile, round | 11 Mbit/s, 250 KB, 40 s: saved of 120, 300 and 1,200 |
| --- | --- | --- | --- |
| 3.5 MB/s | 0 of 1,400 | 254 s | 120, 32, 9 |
| **0.7 MB/s** | 1,390 of 1,390 in 243 s | 197 s | 120, 126, 108 |
| The same, and no download starts beside a long queue | | | 120, 117, 102 |
| Both, and `initialCapacity` 4 MB/s | | | 120, 122, 120 |

The roofline of the last column is 270, because units repeat their uploads. With a period of 10 s and updates that take 0.2 s of the link
each, no variant saved more than 17 of 60 or more.

## Traces of the last units

Every attempt of a unit was logged, and each store's queues, windows and link every 100 ms. These machines were all AMD EPYC, with five load machines, and were faster
than those above. Compact runs had periods of 7 to 9 s with the hedge delay and throttling rate of 300 s. Commas separate rounds, and semicolons runs. Changes to the ledger and the packs arrived between runs.

**A slow fsync closed the disk window.** Downloads were not early here: they ended after 23 s, and both directions carried about 120 MB/s. In the slow round, all links instead fell
to half for three seconds. Each late attestation lowered the window to the backlog that it was draining. That round had no store trace, so the cause is inferred; a test with eight fsyncs of 1.5 s certifies 350 jobs before and 462 after.

| Reference, two throttle | Round time, s |
| --- | --- |
| Before | 27.7, 29.1; 27.3, 25.9 |
| The window starts from the peak backlog of the round | 25.8, 25.3, 25.8, 26.2 |
| Also the changes below, at 40 s with audits, slower doubling and a `sufficientRate` of 650 KB/s | 26.55, 25.6, 25.9, 25.5, 25.2, 25.2 |

`overload/disk` saved 26 to 59 instead of 19 to 59 in its highest rounds, and `fsync-latency` 251 to 320 instead of 238 to 320, in five runs each. Healthy rounds took 20.3, 19.8 s before and 20.7, 19.3, 20.1 s after, mostly by their number of uploads.

Each row adds to the one above. Single units set these rounds, so most gains show better in the traces than in the totals.

| Change | Sliced, two throttle | Unsliced, two throttle |
| --- | --- | --- |
| Start, with a download's rate kept even if its last response was small | 3.3, 3.4, 2.2 | 4.6, 5.0 |
| The upload starts at the depot that completed the download; 291 instead of 299 KB sent | 2.8, 2.4, 2.4, 3.5, 2.3 | 5.1, 4.9, 4.5, 4.2, 4.4 |
| A response beside a timely source takes over with its first segment. It was declined, often twice. The last unsliced download ends after 3.2 to 3.4 instead of 3.6 to 4.1 s. | 3.0, 3.0, 2.2, 2.3, 2.2 | 4.7, 4.3, 4.2, 4.2, 4.4 |
| A holder that still attests ranks before silent ones; an upload's rate counts its unproven segments | 2.2, 2.8, 2.5; 3.2, 2.5, 2.3; 3.4, 3.0, 2.2, 2.1, 2.1; 2.8, 2.3, 2.3 | 4.6, 4.1, 4.3; 4.4, 4.2, 4.7 |

The 3.4 s of the first row was a unit that saw the round late, probably because that run also had the failover timeout of 300 s. With the last row, healthy sliced rounds took 2.0, 2.1, 1.8 s, and stalled ones 3.2, 3.0, 3.0 s.

| Tried | Why it failed |
| --- | --- |
| Half the `windowDelay` | Reference 27.0, 27.1, 27.1 s, about 0.7 s more after correcting for the uploads; unsliced 4.4 to 4.8 s. |
| Twice the `initialCredit` | Healthy reference 21.2, 20.0, 20.6 s. |
| A hedge delay of 250 ms at any period | Unsliced 4.4 to 4.5 s, with a third more connections. |
| A lead of half a hedge delay and two segments | Small patches got longer leads: unsliced up to 5.6 s. |
| A steeper rate or faster estimate above the target delay | Sliced 2.1 to 3.2 s, and no fewer retransmissions. |
| Every late response must deliver a segment before its takeover | Simulated units of 0.1 to 1 Mbit/s waited 26 instead of 19 s at p99, and wasted a quarter more. |
| The lead doubles only after every three sources (commit a2446faf) | The worst of nine simulated attacks took 26.9 to 28.8 instead of 27.5 to 42.8 s over nine seeds. But five real cellular rounds of 50 s lost six updates, and five with the faster doubling of uploads none. |
| The same only for downloads, only on a fast link, or with a doubling per silent source | The simulated worst returned: 42.8, 41.2 and 38.0 s. |

## What each mechanism still pays

Each was disabled alone, in `transfersim` and the tests.

| Mechanism | Without it |
| --- | --- |
| An early request after progress | No difference beyond the noise of nine seeds. Deleted. |
| Rate of a burst; short second result delay; doubling lead | Worst rounds of 5.0 instead of 3.9 s; 6.5 instead of 6.0 s; 37 instead of 28 s |
| Target duration | Compact rounds gain 0.6 to 1 s, but a cellular unit wastes 90 instead of 35 KB. |
| Comparison time; partial TLS record; takeover after half a hedge delay | Slow units waste 7 to 28 KB more. |
| A fourth source after a short attempt | Better without packet loss, for which it exists and which is not simulated. Kept. |
| Leases; `isSlow`; `maxHolderPause`; early due attestations; twice the lag before a worse spare | Tests of `flow` fail. |
| Average lag of holders | 55 instead of 46 s at 30 Mbit/s beside late stalls |
| `minWindowDelayFraction`; shorter selection delay | No loss in the simulation, which has no disks or short periods. Not measured on machines, so kept. |

## Open

- A unit that meets both hostile depots still loses two hedge delays per transfer, or three for a withheld receipt. The first round of an attack is usually the slowest, because stores have yet to rank the holders.
- Streams between honest depots sometimes stall for up to 1 s in a compact burst, probably after a lost packet.
- The client still races with timers, so flow control is far above 2,500 lines. A timer cannot tell a thin depot link from a hostile depot.
- When honest depots are slow for its first seconds, a download can give a throttling depot its fourth to sixth attempt, whose allowed silence has doubled to over 2 s. On overloaded cores, such downloads took 7 to 14 s.

## A unit that settles for a throttling depot

In 20 reference rounds of 40 s, one unit needed 13 s for its download and 9 s for its upload, close to the rate of the throttling depots, and missed the deadline. Its attempts were not
logged, so the cause is inferred from the rule: if one honest depot is slow for a moment, three slow measurements establish a slow link, and the upload inherits that rate.

[A patch of 9d648f3f](alternatives/repeated-comparison.patch) tries one more source after 256 KiB of a long transfer on an unknown link. In `transfersim`, a cellular unit then wasted 292 to 294 instead of 197 to 199 KB
in three seeds, and nine throttled bursts did not change, because the simulation loses no packets. Real units have slow links, so it is not adopted.
