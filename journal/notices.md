# Notices: following the ledger without a connection

## Problem

With a million units, 250,000 returning within a minute took a round from 29 s to 164 s, and 56% of them caught up.
A pause of 14 s at all stores could halve the saved updates of six rounds. The cause was the same: a check-in cost a
store a TCP connection, and a unit that had missed a round cost three TLS handshakes. Overload made units miss rounds,
which made each of them more expensive. Release 0.4.0 answered with rules that postponed the comparison of idle units
with probabilities of 1/4 and 1/16. They spread the load and did not remove it.

## The limit

A check-in needs one receive and one send, about 1.4 KB each. In a profile of the stores, the whole reading loop with
both system calls took 38 us per datagram. A catch-up needs three such exchanges with a signature each, a head, and
the summaries: 50 KB for 150 rounds. For 250,000 units those are 12.5 GB, or 20 s of five links of 1,000 Mbit/s.
Summaries, not CPU time, therefore bound the time of `Sync` in that storm.

## What a notice holds

A prototype had a notice of 152 bytes that validators sign. Validators of versions 1 to 4 sign only checkpoints, and
the state has one flat hash, so a unit cannot verify a part of it. It needs the whole head.

| Option | Bytes | Verdict |
| --- | --- | --- |
| A new signed object per round | About 550 | It needs a protocol version, and gives no view: releases and candidates would need a second request. |
| Sample and deadline signed by one store key | About 200 | One hostile depot could make a unit miss its round. Three would triple the requests. |
| Head, last summary and proof, as they are | 2,316 | Two padded datagrams each way double a unit's traffic for check-ins. |
| The same without three derivable hashes, with DEFLATE | 1,748 | Still two. |
| With the unit's own head as the preset dictionary | 1,077, and at most 1,236 in 20 rounds | Chosen. The derivable hashes are 97 of the saved bytes. |

The sizes are for a test ledger with 90 blocks per round. After 150 rounds a notice has 1,653 bytes, so a response can
continue in further datagrams, each with a padded request. That also covers larger states of later versions. A token
that validates the address, as in QUIC, would save the padding, but carriers change a unit's address between rounds.

Level 9 took 120 us per notice and level 6 takes 64, for 6 bytes more. Levels 4 and 5 save no time. I had expected
lower levels to skip through the incompressible hashes and miss most matches; level 1 loses only 30 bytes.

A unit with another history has another dictionary. The request has its digest, and the store then uses none. Without
that, a rewritten history would decompress to garbage, and be dropped as a forgery instead of yielding evidence.

## Comparing depots

| Option | Verdict |
| --- | --- |
| Three whole heads, each signed with the nonce | Six large datagrams each way, and further requests to link heads that differ. |
| The head first, then three confirmations of it | A store that is one block behind cannot confirm it, and blocks come every 100 ms during uploads. |
| Three attestations of the round number and the validator set | It shows that the keys are not retired, but no longer detects a fork between depots. |
| Three attestations of a checkpoint, then one head with a proof for each | Chosen. The later head covers all three. |

An attestation that does not fit may come from the only honest depot. The plan was to start the comparison over TLS
then, at a limited rate. But each returning unit's first such comparison is within any limit of that unit, so two
hostile depots could have restored the storm. Now only the depot that raised the doubt is asked over TLS, and must show
a signed head that extends its attestation. For the same reason:

- a prefix in a notice names its root, so a wrong proof blames the notice, and a wrong root the attestation;
- a notice must not be older than its store's own attestation;
- the size of a stale check-in is in the next query, because proving it would need TLS at an honest depot.

`TestHostileDatagramsCostHonestDepotsNoHandshake` has sixteen such attacks.

## Fallbacks

- A route is paused only after its second failure in a row. One failure can be an outage that ends during the
  fallback, and the whole fleet would then take the costlier route for many rounds.
- A datagram first had the failover timeout. A failed request is replaced at once, so stores that were paused for
  8 s would have got handshakes. It now stays open for 25 s, and a resumed store answers it from its buffer.
- With seven padded requests per attempt, a day of an outage would have cost a unit about 38 MB. After one failure it
  sends three attestation requests first, and such a day costs 1.7 MB.
- A client that follows the ledger may hold TLS connections. Plain requests beside them raised its dials in an outage
  to 91, where a test allows 63, so its `Sync` tries only datagrams.
- Units behind a proxy keep the comparison over TLS with its deferrable handshakes. They have lost the postponement by
  whole periods, which was not worth keeping for them alone.

## Summaries

They come over plain HTTP, since the hash chain authenticates them. A store cuts each range from cached pages of 64.
Clients do not ask for whole pages: that would cost a unit three requests instead of one, and on average 20% more bytes.

Only a unit that the open round samples postpones them. Any other has nothing urgent to do, and would install releases
from a history that it has not checked. The verified position is stored with the view, and no later head is adopted
before the chain reaches it. The position has its own hash, because a flipped bit in it would look like a forgery forever.

## Caches

A unit with one mirror stopped training when that was down. Appending the depots to its mirrors would send two of the
three long polls of every sampled unit past a healthy cache. It now switches to the depots for eight periods after a
read fails at all mirrors, or when they lack a round that is due.

nginx gave up its cache lock after 5 s, and then opened a connection to the store for each equal long poll. Of 2,500
polls, 452 got status 502; with a lock of 340 s, none does. A larger limit at the store would only have moved the failure.

## What went wrong

- The first run used no datagram at all. The launcher of a devnet held the UDP ports as its lock, and units fell back
  to HTTP. Only the stores' warning showed it, so the manual names that and the counter of requests over HTTP.
- A socket on the wildcard address answers from the address that its routing table prefers, which a connected client
  drops. The store therefore repeats `IP_PKTINFO`.
- An exchange ignored any number of datagrams without its nonce, and counted them. Two depots added 14 MB to one
  check-in, and could so have used up a unit's monthly limit. The ninth such datagram now fails the store.
- A later head's summaries were followed back to the verified position in one pass, which never compared them with the
  last summary of the postponed view. The backlog is now verified first.
- Summaries without TLS were retried for as long as three depots said that they were overloaded. A firewall that answers
  plain HTTP with status 503 thus stopped a returning unit for good. After 25 s, TLS now joins with deferrable handshakes.
- A restarted unit took its clock for check-ins from the attested head. After a stall that head is old, and the unit
  slept for up to 1.8 periods while rounds resumed. Its wall clock cannot tell, because a device without a battery
  restarts at the time of the power loss, and a long poll would cost the handshake again. It now checks in after 0.2 to
  0.5 periods, until a comparison shows a new block.

## Result

Depot CPU time per round of 8 s with a sample of 20, in core-seconds, on a machine with 32 cores that ran nothing else.
The commits alternated three times, with three rounds each. This is the datagram alone, without the grouping below.

| | 40 units | 20,040 units | Per check-in | Bytes per check-in |
| --- | --- | --- | --- | --- |
| Plain HTTP | 4.0 to 5.1 | 10.1 to 15.0 | 370 us | 2.7 KB of TCP payload |
| Datagram | 3.4 to 4.3 | 6.6 to 7.6 | 145 us | 2.5 KB |

That was four times the cost of the reading loop. The rest is the wake-up of a thread for each datagram. A reader that
has waited less than 5 ms therefore sleeps for 10 ms, and then answers all that has arrived. The table has the CPU time
of one store process per answered datagram, in us, less its idle time. Arrivals were random, the notice was cached, and
the two builds alternated three times on a busy machine.

| Datagrams a second | Notice | With grouping | Attestation | With grouping |
| --- | --- | --- | --- | --- |
| 60 | 195 to 215 | 184 to 209 | | |
| 1,200 | 74 to 77 | 48 to 56 | 107 to 130 | 52 to 62 |
| 10,000 | 27 to 35 | 24 to 25 | 49 | 24 to 29 |

Attestations gain most, because the groups fill their batches. A fleet of 20,000 with rounds of 300 s sends a store about
30 a second, so each of its check-ins still costs a whole wake-up, and all of them 3.6 core-seconds per round. Only a
narrower window for check-ins would lower that. `recvmmsg` could save a part of the remaining 24 us.

In one run on a busy machine, 4,000 units that returned within 4 s after 153 rounds cost the depots 640 us each,
including their 53 KB of summaries. The connection for those is most of it. Release 0.4.0 needed 3,420 us.

In `scenarios/targets/storm-reduced.toml`, on four busy cores, all 4,000 units caught up: 99% had their notice in
1.8 s and the summaries in 3.6 s. The round of the storm took 4.6 s, and its neighbors 2.8 and 3.0 s. Beside two depots
that answered every read badly, 99% of 600 units had caught up after 3.8 s, and the last after 7.6 s.
