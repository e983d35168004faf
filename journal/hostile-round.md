# A compact round beside two hostile depots

This follows [transfers.md](transfers.md). [performance.md](../docs/performance.md#limited-links) has the final figures.

## Problem

Two throttling depots took the compact round to 11 s, and two dead ones to 5.5 s, both with advance notice of the sample. The roofline is 3.4 s plus publication.

The guess had been that eight segments are too few to detect a slow depot. Traces of every request showed otherwise. The links were full until 4.5 s, and 98% of the units had their receipts at 5 s. About 30 units made the rest of the time.

## Changes

Each row adds to the one above. It is one run of three or four rounds on the machines of performance.md, mostly with a period of 14 s. Work on the CPU cost of stores went on meanwhile, and runs differ by about 0.3 s, so only large differences mean something.

| Change | `throttle`, s | Six behaviors, s |
| --- | --- | --- |
| Start | 9.2-11.1 | 7.2-8.3 |
| Downloads in order of arrival; a prior rate from bursts; half the target duration; a takeover costs only its missing bytes | 5.2-5.9 | 6.0-6.8 |
| Leaders that missed a turn are skipped | 5.2-6.2 | |
| Uploads are admitted at the rate of the incoming links | 8.4-9.1, see below | 6.0-6.6 |
| No single source establishes a slow rate | 5.2-6.6 | 6.3-6.5 |

**The reference rate assumed too much.** A source had to reach two thirds of the better of the two before it, because one of those is honest. But an honest source is slow too when it, or the unit's CPU, is overloaded, and a throttling depot then kept the transfer for 4 s while honest links were idle. Any 32 KiB that arrive at once prove a fast link at no cost, so a quarter of that rate is now assumed, and divided by four with each further source. A slow link shows no such burst. A calibration before the round would have cost 64 to 192 KB.

**A small patch taught a slow rate.** A depot that sent 95 KB within the target duration set the unit's known rate to 75 KB/s, and could then take 3.5 s for the upload. That was the regression to 9 s; the admission was not its cause.

**All depots had the same queue.** They started the smallest patch first, so a unit that waited at four depots got four turns within 80 ms. With two dead depots, a store sent 520 MB per round for a roofline of 436. In order of arrival it sends 440, also beside throttling depots.

**Admission oscillated.** Depots receive five copies for four that they send, so 1.5 times the outgoing capacity was 1.9 times what the incoming links carry. The controller then overshot downwards.

**A takeover was charged as a whole upload.** A holder that only collects attestations again waited behind all uploads, and for twice an average delay that was still that of the burst. It now waits only while older jobs of its own are uncommitted.

## What failed

- Moving a declined source to the front fixed a race in which two slow sources kept a transfer, but made a unit ask and decline every 80 ms. A rival of a late source now always wins.
- Sending segments without waiting for the holder's offset saves a round trip, but I first did it for repeated offers too. That cost each depot 100 MB per round.
- Skipping late leaders at all times let hostile depots displace an honest seed; the simulation found it.

## Not built

Work stealing of segments across three depots needs no rates, but only for downloads: a store verifies an upload in order. It also triples the requests of every unit. Shared weights do nothing against a depot that behaves until the last second, which is what sets the worst round.
