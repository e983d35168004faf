# Check-ins without TLS

[Notices](notices.md) have since replaced this request with a datagram.

## Problem

Each unsampled unit asks for one head per round, on a new connection. At 490 us each, 18,000 check-ins
were 9 of the 79 core-seconds of a compact round. A profile of the stores showed nothing to tune: the TLS
handshake took 44% (X25519 15%, the signature 5%), system calls and the scheduler most of the rest, and the
handler 4%.

## Options

| Option | Verdict |
| --- | --- |
| Keep the connection | 40 KB of a store's memory per unit, and carriers drop it. |
| TLS resumption | It saves the signature but not the key exchange. |
| A second port for plain HTTP | It changes the roster and every firewall. |
| Plain HTTP on the same port, told apart by the first byte | Chosen. A head is signed, so TLS only identified the depot. |

That identity matters in two places, which keep TLS. A comparison of three depots must include an honest
one, so a plain head never counts in it. A failure must be attributable, so after a failed or stale plain
answer the unit blames nobody and checks in with TLS for twelve periods. The same fallback covers stores of
0.2.0. Whoever is on the path can thus do what one hostile depot could, and learns the size of the unit's
checkpoint. Beyond check-ins, that party can [identify a sampled unit, or stall it](open-leads.md#invitations).

## Result

3,000 check-ins at one store of an idle network, alternating, on a machine that was overloaded fourfold, so
only the ratios count. They are core-microseconds per check-in.

| 0.2.0 | With TLS | Without TLS |
| --- | --- | --- |
| 1,183, 1,117, 1,167 | 1,213, 1,170, 1,287 | 437, 423, 550 |

The listener's new limits and the test of the first byte thus cost a TLS connection about 6%. A check-in at a
mock store takes 2.6 KB of TCP payload.
