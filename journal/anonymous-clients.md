# Limits on anonymous clients

## Problem

Release 0.2.0 limited only the number of connections and the size of large buffers. One client on
loopback could take 1.5 GB, every descriptor, several cores or the incoming link. Thousands of honest
units share a carrier's address with such a client, so a plain limit per address punishes them too.

## Design

All limits are in the listener, below the routes, so a new route needs none of its own.

| Resource | Mechanism |
| --- | --- |
| Memory | Each connection has an estimated size: 40 KB, 64 KB more while a handler runs, and 20 bytes per received byte above 2 KB. Above the budget, idle connections are closed, then the oldest of the largest address. |
| Descriptors | The connection limit counts two for each connection. |
| Request bytes and rate | A connection has an allowance of 8 KB, which downloads refill. Beyond it, the connections of an address share one rate. A signed request is exempt, and fits into the allowance. |
| Handshakes | A queue with a rate for each address feeds half of the cores. The holder of a slot yields to the runnable goroutines first, and then has a third of the time that they took. |

## Options that lost

| Option | Reason |
| --- | --- |
| Strip the header of a parked poll, or refuse many fields | net/http also holds the parsed part of a header that never ends, and a pipelined header arrives during the previous request. Counting bytes below TLS covers all three. |
| A token bucket per address | An honest unit queues behind the reservations of the flood. With an allowance per connection it never queues. |
| One rate at all times | 256 KB/s is what a 30 Mbit/s link can spare, but would slow an audit of small blobs while the link is idle. The rate is eight times higher while no unit or peer transfers. |
| Shared descriptors of model files | Readers can ask for different retained files, so it needs a second limit. The systemd unit grants a million descriptors, so halving the connections costs nothing there. |
| A semaphore for handshakes without yielding | Not built: on one core a handshake never blocks while it holds the slot, so no queue would form. |
| Half of `memory_limit_mib` as the budget | It holds 3,800 polls, and a restarted fleet of 20,000 units sends 4,000 to each of five depots. Evicted polls return at once. |
| An estimate for the memory of a CSV export | 64 ordinary readers exceeded it and were disconnected 8,607 times in 9 s. Exports now count their encoded bytes. |

## Measurements

Seven depots and a fleet on eight cores of a shared, busy machine, with one client beside them for a
round. One run each; cores and memory are those of one store.

| Client | 0.2.0 | With the limits |
| --- | --- | --- |
| 5,000 polls with 2,600 header fields | 1,485 MiB, 3.4 cores | 428 MiB, 1.5 cores |
| 2,400 readers that read nothing, with 4,096 descriptors | All descriptors; two rounds skipped | 3,117 descriptors; no round lost |
| 64 connections with 14 KB headers, 30 Mbit/s | 47 of 76 updates saved | 77 of 77 |
| The same, with all units at the client's address, after the new transfers | | 71 of 71 |
| 64 connections that ask for heads | 3.3 cores | 0.6 cores |
| 3,500 ranges per request | 3.8 cores | 0.5 cores |

## At the connection limit

`scenarios/overload/descriptors.toml` gives each store 256 connections. With eviction alone, 2,000 units
evicted each other's handshakes and returned at once: three runs saved 511, 484 and 267 updates, against 800
at a lower load. The listener now lets new connections replace the busy anonymous ones at most four times
a second, and skips those whose client has left. Two runs beside the last two saved 808 and 772, with a
quarter to a ninth of the failed requests.

## Large responses

Downloads refilled the allowance, so only the link limited them: one reader of patches took five cores on
loopback, and one of 9 KB responses escaped the request rate. Now a response of 16 KB or more waits for its
address's 128 MiB/s, and only such a response refills the allowance. Heads and receipts are smaller, and the
download of a sampled unit is signed, so a unit waits only for a large config.

| Option | Why it lost |
| --- | --- |
| Charge responses to the allowance of the connection | Each handshake would buy a megabyte. |
| An eighth of the rate during a round, as for requests | Spread rounds are always busy, so a mirror would lose most of an idle link. The pacer already yields to the round. |
| Charge the time of a handler | It includes long polls and the queue of the pacer, and grows with the load. |
| One running handler per address | A poll for a receipt would hold the slot. |

Handlers that load more than they send charge that too: `HEAD`, ranges of objects and of relayed blobs, and
receipts of old rounds. Transitions, which decode a block, are cached.

One store, for 5 s, on four cores that held the whole network, at a load average of 85. Three alternating runs:

| Reader, 32 or 64 connections | Before, MB / cores | After |
| --- | --- | --- |
| Models | 592 / 0.5, 3,451 / 1.3, 5,529 / 1.5 | 120 / 0.3, 646 / 0.7, 643 / 0.7 |
| Frames of the copy | 1,446 / 0.7, 3,712 / 1.2, 4,174 / 1.2 | 597 / 0.6, 676 / 0.6, 670 / 0.6 |
| Blocks | 242 / 0.6, 1,066 / 1.2, 1,382 / 1.2 | 178 / 0.6, 562 / 1.1, 644 / 1.0 |
| Depots of the explorer, 9 KB | 74 / 0.5, 262 / 1.2, 401 / 1.3 | 34 / 0.3, 110 / 0.8, 124 / 0.9 |

The cores include the store's round. The shared processor, not the link, limited the runs before.

## Reconnecting clients

A client that reconnects for each request gets a new allowance, so only the handshake queue limited it: to half of
the cores, plus the work outside the queue. Before a signature it cannot be told from the units at its address. An
address now has 2,500 handshakes a second after a burst of 10,000, above the 2,000 of 85,000 units behind one address.

One store, on four shared cores that also held the network and the client, at load averages of 50 to 150. A client with
real requests reached 1,850 to 2,080 handshakes a second and 1.2 to 1.4 cores; the shared cores limited it below the new
rate. So the comparison uses 256 connections that repeat one ClientHello for 19 s, in three alternating runs:

| | Handshakes | Cores, with the burst and the round |
| --- | --- | --- |
| Before | 85,342, 67,989, 78,014 | 1.89, 1.59, 1.83 |
| After | 57,415, 56,849, 56,963 | 1.58, 1.57, 1.63 |

At 0.5 ms each, the rate is 1.3 cores. A store with more cores was not measured. With 2,000 such connections at the
address of an eighth of the units, one run saved all 286 updates of three rounds, the last after 2.3 s instead of 1.7.

| Finding | Change |
| --- | --- |
| A handshake with P-521 cost 4 ms, six times as much | Browsers get only X25519MLKEM768, X25519 and P-256. |
| A flood at twice the rate evicts from the head of the queue, so none of 40 connections of units survived one round trip | A connection that gets its turn becomes the newest of its address, and 20 of 40 were served. |

## Not bounded

The kernel accepts a receive buffer of bytes whether or not the store reads them. Connections without TLS got
[their rate](bugs/kx4-plain-connections.md) later. An RSA web certificate makes each handshake of a browser costlier. If a flood exceeds both the handshake
rate and the memory limit, a unit at its address gets only its share of the turns, and must try again or use another depot.
Each further address gets its own rate of large responses, up to the link, and of handshakes.
