# Transfers beside hostile depots

This replaces the admission, hedging and failover of [replication.md](replication.md), [receipt-latency.md](receipt-latency.md) and [pacer.md](pacer.md), and builds on [link-scheduler.md](link-scheduler.md).

[hostile-round.md](hostile-round.md) revises its rules for slow sources, takeovers and debt.

## Problem

Two merely slow depots took a round from 27.5 s to 43 s. Honest stores refused work while they were busy, a hostile one never did, and a unit needed a timeout of seconds, and often a whole transfer, to find that out.

## Design

**Queues instead of refusals.** A unit waits at several depots and uses the first that is ready. Honest links then stay busy whatever a hostile depot claims, and the time that it takes from a unit is time that the unit would have waited anyway.

**Segments without a new hash.** A Merkle root in the envelope would have changed envelopes, manifests, file names and three verifiers, and would not have covered model files. A list of prefix hashes signed by the unit costs each holder a signature. But SHA-256 is already a hash chain: sent from the end, each segment with its chaining value is verified against the plain hash. Only the early detection relies on the compression function alone; a complete transfer has computed the ordinary SHA-256. The cost is one more read of each blob, for the norms.

**Proofs of progress.** An entry store forwards from the first segment, and relays the holders' signatures. A unit sends at most eight segments beyond what two other depots have signed, and three before the first proof. Entry stores do not verify these signatures, because only the unit needs them.

**One rule for a slow source.** A source must reach two thirds of the better rate of the two before it. If it is hostile, one of those was honest. The same code serves downloads, uploads, small reads and the repair of stores.

**Debt.** A holder can take a whole blob and not attest, and no timeout prevents that. So wasted bytes rank it last, and expire at 0.5% of the link, which bounds the waste by construction.

Not built: holders that pull, and weights that depots publish for units. An offer already lets the holder name its offset, and the probes already show each incoming queue. Weights would save a unit one hedge delay, and a depot that behaves until the last seconds defeats them.

Wire compression was deleted. It needs the whole blob before the first byte leaves, and 1-bit updates do not compress. Networks with int8 updates lose its 12% ([compression.md](compression.md)).

## What the simulation found

`internal/testing/transfersim` runs the state machines of seven stores and 2,000 units. Transfer times are virtual, at 1,000 Mbit/s, with rooflines of 17.4 s (healthy) and 24.3 s (two dead).

| Change, added to the one above | Healthy | Two dead | Unequal links | Finding |
| --- | --- | --- | --- | --- |
| First design | 25.3 s | 27.2 s | 58.9 s | A witness that granted a turn started to replicate, although the unit stayed elsewhere: 18,850 streams for 5,600 |
| Streams start when the unit accepts | 21.7 s | 28.5 s | 56.2 s | A download that had waited for 20 s began at its old offset: up to 4.3 MB extra |
| Resumed transfers go first; a holder's cost grows with its streams | 20.8 s | 28.3 s | 55.3 s | Admission by on and off oscillated |
| Admission by rate, from the delay of acknowledgements | 21.4 s | 27.9 s | 61.9 s | Wrong guess: with small TCP windows that delay stays low up to 240 streams |
| Also from the probes of each holder's link | 21.0 s | 27.8 s | 44.4 s | Downloads ran ahead |
| Downloads get a third of the link while uploads wait; faster recovery | 20.8 s | 27.3 s | 44.5 s | |

A unit without a measurement first compared three depots in each direction, which cost 0.44 MB. Taking the downlink's rate as the reference of the upload halved that.

Of 36 strategies, the worst served 60 to 70% of each transfer at full speed and then stalled, from the first second: 28.4 s. It became the behavior `stall_late`. Starting late or harming few units cost less. Cellular units lost 2.2 s at p99.

## What real links found

Transfer time of single rounds, on machines with six cores per depot, 1,000 Mbit/s and 20 ms. [figures-before-0.3.md](figures-before-0.3.md#limited-links) has the final figures.

| Change, added to the one above | Healthy | Two dead | Two throttle |
| --- | --- | --- | --- |
| As simulated | 24.3 s | 28.9 s | 31.7 s |
| Longer hedge delays and target duration | 21.9 s | | |
| Admission gain 1.2 or 4; both rejected | 24.6 or 24.9 s | | |
| Gain 1.5; a unit cancels its waiting requests once a source is timely | 20.4-21.8 s | 27.4 s | 27.8 s |

Before the last step, two thirds of a store's grants went to units that were already served elsewhere. I first blamed the admission gain.

Cellular units at first lost 48 s at p99 beside hostile depots: they underestimated their own link, and so accepted a throttled source.

## Open

- The first round of a run is up to 3.5 s slower than the next ones. Units have no measured rate then, but the cause is not isolated.
- Six stalling behaviors together take 33.4 s, while the simulation's worst strategy takes 28.4 s. Its search is therefore no upper bound.
- Cellular units wait 16 s at p99 even beside dead depots; the simulation predicts 0.9 s. The emulator shared eight cores with the whole network, so repeat this on separate machines.
- Not measured with this design: several stores per depot, a depot that rebuilds, and a burst on unequal links, where the simulation's 44 s is above the 35 s measured for release 0.1.0.

## Repeating the search

`go test ./internal/testing/transfersim -bench WorstStrategy -benchtime 1x -v` runs the state machines of `flow` in a closed loop and searches for the worst hostile strategy.
