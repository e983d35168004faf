# A compact round beside two hostile depots

This follows [transfers.md](transfers.md). [figures-before-0.3.md](figures-before-0.3.md#limited-links) has the final figures.

## Problem

Two throttling depots took the compact round to 11 s, and two dead ones to 5.5 s, both with advance notice of the sample. The roofline is 3.4 s plus publication.

The guess had been that eight segments are too few to detect a slow depot. Traces of every request showed otherwise. The links were full until 4.5 s, and 98% of the units had their receipts at 5 s. About 30 units made the rest of the time.

## Changes

Each row adds to the one above. It is one run of three or four rounds on the machines of performance.md, rows 2 to 6 with a period of 14 s. Most rows hold several changes, work on the CPU cost of stores went on meanwhile, and runs differ by about 0.4 s, so only large differences mean something.

| Change | `throttle`, s | Six behaviors, s |
| --- | --- | --- |
| Start | 9.2-11.1 | 7.2-8.3 |
| Downloads in order of arrival; a prior rate from bursts; half the target duration; a takeover costs only its missing bytes | 5.2-5.9 | 6.0-6.8 |
| Leaders that missed a turn are skipped | 5.2-6.2 | |
| Uploads are admitted at the rate of the incoming links | 8.4-9.1, see below | 6.0-6.6 |
| No single source establishes a slow rate; a queue of 16 ms, not kept | 5.2-6.6 | 6.3-6.5 |
| A unit keeps a second grant; a repeated offer waits for the offset | 4.9-5.6 | 5.7-6.2 |
| Short turns prove no rate; debt lasts until the round ends | 5.2-5.3 | |
| A receipt is late after two hedge delays instead of three | 4.9-5.3 | 5.1-6.1 |
| The last replicas are hedged at once; attestations repay debt; also the [backlog window](unequal-links.md) and a shorter opening queue | 5.3-5.7 | 4.6-5.0 |

**The reference rate assumed too much.** A source had to reach two thirds of the better of the two before it, because one of those is honest. But an honest source is slow too when it, or the unit's CPU, is overloaded, and a throttling depot then kept the transfer for 4 s while honest links were idle. Any 32 KiB that arrive at once prove a fast link at no cost, so a quarter of that rate is now assumed, and divided by four with each further source. A slow link shows no such burst. A calibration before the round would have cost 64 to 192 KB.

**A small patch taught a slow rate.** A depot that sent 95 KB within the target duration set the unit's known rate to 75 KB/s, and could then take 3.5 s for the upload. That was the regression to 9 s; the admission was not its cause.

**All depots had the same queue.** They started the smallest patch first, so a unit that waited at four depots got four turns within 80 ms. With two dead depots, a store sent 520 MB per round for a roofline of 436. In order of arrival it sends 440, also beside throttling depots.

**Admission oscillated.** Depots receive five copies for four that they send, so 1.5 times the outgoing capacity was 1.9 times what the incoming links carry. The controller then overshot downwards. A start at the right rate overshot less, and the backlog window later replaced the controller.

**A takeover was charged as a whole upload.** A holder that only collects attestations again waited behind all uploads, and for twice an average delay that was still that of the burst. It now waits only while older jobs of its own are uncommitted.

**Depots that behave until the last second were the worst.** With the six behaviors from 2.3 to 2.9 s after the opening, rounds took 5.7 to 7.6 s. Needless hedges in the burst had given the honest depots more debt than the hostile ones, so a job would not turn to them. With the last row they take 4.6 to 4.8 s.

**Attacks just inside the thresholds.** A build whose hostile depots delay proposals by 170 ms and transfer at 400 KB/s, slightly above the rate that an upload requires, gave 4.9 to 5.3 s. I tried only these values. The simulation's search of 60 strategies, before the last two rows, found 4.97 s of transfer against 4.45 s with dead depots. It models neither kept grants nor the wait before a takeover.

## What failed

- Moving a declined source to the front fixed a race in which two slow sources kept a transfer, but made a unit ask and decline every 80 ms. A rival of a late source now always wins.
- Sending segments without waiting for the holder's offset saves a round trip, but I first did it for repeated offers too. That cost each depot 100 MB per round.
- Skipping late leaders at all times let hostile depots displace an honest seed; the simulation found it.
- Order of arrival for resumed downloads too. In the simulation, `stall_late` then took the reference round from 26 to 32 s, because units took older turns and repeated most of the file.
- A target queue of 14 to 18 ms instead of 28 cut the time to a certificate by up to a third, but not the round.
- Admitting uploads at 0.84 of the link while downloads wait gave 4.9 to 5.0 s with `throttle` and 4.6 to 5.2 s with six behaviors, and was 2 to 5% slower in the simulation. That is within the noise, so it was left out.

## Where the rest goes

With five honest depots, each must receive 375 MB, which takes 3.0 s. The incoming links fill about 0.8 s after the opening, while 2,000 simulated units saturate their 16 cores. The last commit takes 0.2 s. A late unit that meets both hostile depots loses 0.35 to 0.5 s at each. Of the publication, 0.22 to 0.33 s is the ledger's, and the rest is the download of the model beside the next round's burst.

## Not built

Work stealing of segments across three depots needs no rates, but only for downloads: a store verifies an upload in order. It also triples the requests of every unit. Shared weights do nothing against a depot that behaves until the last second, which is what sets the worst round.
