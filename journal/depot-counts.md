# Any number of depots from 4 to 16

A roster had to have seven depots. Version 5 accepts 4 to 16 at the genesis.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Encoding of fewer than seven depots | Pad to seven with vacant depots, or omit them | Omit. Padding put empty depots into the genesis file, and each auditor would have had to skip the zero key. `depot_sequences` keeps at least seven elements, because a sequence of zero does not mean a vacant slot. |
| Attesters of an update at 5, 6, 8, 9 and so on | n - f, or 2f + 1 | 2f + 1. Promise 1 needs one replica after f lies and f outages, and no intersection. Two envelopes of one unit can both be certified, but a block with the second is invalid, and a store that holds the other one is no holder, as with seven. |
| Limit of an attestation stream | 35 holder sets; C(16, 8) = 12,870; the sets of the manifest | The sets of the manifest, which also bounds the signatures that a hostile peer can make a store verify. |
| Depots that one comparison asks | 7, 11 or 16 | 11, which includes f + 1 honest ones at any count. With 7, five silent depots of 16 would force TLS. |

## What the first runs missed

Devnets of 4 and 16 depots passed their audits at the first attempt. Reading the limits found three more assumptions:

- A replacement of the last depot with the zero depot gave a valid, shorter roster. The action now validates its depot.
- The largest roster of 16 depots exceeded the client's limit of 64 KiB.
- A feed's budget exempted 512 bytes for the checkpoint of each block. Eleven signatures take 726.

## Tests

| Depots | Seeds of the simulation, all passed | Restart model: heights, states | `byzantine.toml`, reduced, with f hostile depots |
| --- | --- | --- | --- |
| 4 | 3,000 | As before | No violation |
| 5 | 3,000 | 3, 120,731 | No violation |
| 6 | 3,000 | 3, 309,872 | No violation |
| 10 | 500 | 3, 9,410,191 | No violation |
| 16 | 150 | 2, 432,941 | No violation |

The restart model had one key change and one lost disk. The model of views is exhaustive at all five counts.

With 2f + 1 as the quorum of consensus, the simulation's checker refuses the first certificate of every seed. That shows
no fork, so the seeded bug gives the checker the same formula. Seed 2 then forks at 5 depots, and seed 1 at 6.

## Notices

A datagram carries about 1,365 bytes of a notice. These are the compressed sizes in 12 rounds with dithered copies.

| Depots | 1 task | 16 tasks |
| --- | --- | --- |
| 7 | 1,126 to 1,263 | 1,121 to 1,322 |
| 10 | 1,251 to 1,392 | 1,261 to 1,456 |
| 16 | 1,526 to 1,668 | 1,528 to 1,729 |

Each signature adds 64 incompressible bytes, so a notice of 16 depots takes two parts. One datagram would need
aggregated signatures.

## Cost

One run each of `fedledger-bench run` on four cores of a busy machine, so only bytes and CPU time are comparable: 400 units
send 200,000 parameters as `int8`, and f depots use `worst_holders`. Each run saved every update.

| Depots | MB per period | CPU seconds of all depots | Per depot |
| --- | --- | --- | --- |
| 4 | 334 | 6.5 | 1.6 |
| 7 | 513 | 11.8 | 1.7 |
| 10 | 718 | 19.3 | 1.9 |
| 16 | 1,293 | 38.0 | 2.4 |

Hostile entry stores choose among 4,368 holder sets at 16 depots, against 21 at seven. A set that is too small for a sum
is fetched as blobs, so the exchange of sums saves less. This is unmeasured at full size, and the tuning of transfers was
measured only for f = 2.
