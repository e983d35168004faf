# O7: returning units failed their first sync, or took the live round

**Found by** a model, in the [runs with a million units](../million-units.md).

**Symptom.** If more units returned than the stores had connections, most failed their `Sync` at once. Units that then tried again, as real ones do, kept
the sampled units out.

**Causes.**

- A full listener closed the excess connections without a word. A client took that for a dead store: it penalized the store, tried the
  other six, and gave up.
- `Sync` ended after 10 s even if depots said that they were overloaded, although other reads wait for those.
- A unit then started again within a tenth of a period, with seven dials and without its heads. The arrivals never fell below the stores' capacity.
- Returning and sampled units shared one queue.

**Fix.**

- A listener answers a handshake that it skips or evicts with a TLS alert for private use, which the client reports as `overloaded`.
- The `Sync` of a unit continues while three depots without a head are overloaded, and keeps the heads that it has.
- A unit that knows of no sample that includes it marks its handshakes with an ALPN value. A store lets others go first, and a full listener refuses the marked
  ones early. The unit then asks one store at a time, with pauses that grow up to a minute. The mark only lowers a priority, so it needs no proof.

10,000 units returned from 32 missed rounds to stores that had 256 connections each and shared one core, beside rounds of 100 units in 15 s. One
run per row, on six cores of a busy machine. Each change is added to the row above.

| Variant | Units that caught up | Saved in the two live rounds |
| --- | --- | --- |
| Before, with 152 missed rounds on seven cores | 159; the others gave up at once | 100, 100 |
| Before, with units that try again | Not finished | 100, 5 |
| The alert, and pauses of up to 3 s, on four cores | Not finished after 100 s | 79, 0 |
| Pauses of up to a minute | 9,998 in 95 s | 100, 40 |
| Marked handshakes; all depots are asked again at the end of the overload | All, in 88 s | 100, 77 |
| One store at a time | All, in 84 s | 100, 100 |
| [A share for marked handshakes](k191-flood-excludes-restarted-units.md), and [shorter pauses](k193-long-pauses-after-overload.md) | All, in 66 s | 100, 100, the last after 14.8 s |
| Only a full listener refuses them, [not the queue of handshakes](o2-memory-and-disk.md) | All, in 64 s | 100, 100, the last after 8.4 s |

With 150 missed rounds and all processes on four cores, two runs failed [as in O3](o3-descriptors-on-two-cores.md): the starved units lost their connections after the handshake, where a store cannot
say that it is overloaded. In the better run, 245 of them gave up, and the second live round saved 31 of 100.
On eight cores, all caught up within 36 s, and both live rounds saved every update.

**Tests.** `TestReturningUnitOutlastsOverloadedDepotsWithFewRequests`, `TestSyncEndsForAReaderOrIfOnlyTwoDepotsStayOverloaded`, `TestEvictedHandshakeFailsAsOverloaded`,
`TestFullListenerRefusesOldDeferrableHandshakesBeyondTheirShare`, `TestDeferrableHandshakesDelayNoOtherAndAreAllServed`, and the case `catch-up` of
`TestScenariosAtTheirStatedLimitsUnderOverload`. The 250,000 returning units of the original run do not fit on one machine, and were not repeated.

**Cost.** A marked handshake has 16 more bytes. After an overload has ended, a returning unit can pause for up to a minute more. A unit's `Sync`
without a deadline lasts as long as the overload. Units of release 0.3.0 take the alert for a failure, as they did the closed connection.
