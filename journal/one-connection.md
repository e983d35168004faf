# One connection per sampled unit

## Problem

A sampled unit held a TLS poll at three depots, and opened a further connection whenever a timer expired. The
[phase tables](phase-tables.md) show 3 connections per sampled unit in Default, 6.6 in Large and 9 in Storm. There
90,000 polls exceeded the 9,700 descriptors of each of seven stores, and one store admitted 51,000 openings while
units abandoned 57,000 in its queue.

One connection alone does not solve it. A unit cannot tell a silent depot from one with a queue of ten seconds, so any
timer is too long for Default or too short for Storm.

## Decision

**A unit waits in a store's queue with a datagram, and connects when the store invites it.** Its first depot does so
shortly before the deadline. Two further depots do so once they have served their own units. An idle store thereby
takes over the units of a slow or hostile one, and a busy store gets no connection. Whatever fails without TLS leads
to the long poll of before, which also serves proxies, mirrors and stores of release 0.4.0.

**Tokens replace a signed and encrypted hello.** A store computes the X25519 secret with each unit of the announced
sample, in the idle part of the round before. MACs under it name the unit's datagrams and four of its handshakes. A
handshake with a token is a stage of the signed work, directly after the uploads.

| Microseconds of one Intel vCPU | HPKE and a signature | Tokens |
| --- | --- | --- |
| A forged hello or datagram | 103 | One lookup |
| A valid one | 206 | One lookup |
| Per sampled unit in all seven stores | 820, for three datagram queues and one hello | 670, before the opening |

A flood would have bought a key exchange for each packet of the encrypted hello. Without cached secrets, tokens cost 1.0
core-second of a Default round, computed from a profile at half its size. Behind 300 handshakes of a flood at its own address, a
handshake with a token waits for at most two starts, and one without for all 300.

Giving those handshakes a share of their own failed the simulation of a flood: each further share takes starts from
the uploads.

## Each step alone

**Invitations, with real processes.** `targets/default.toml` with links of 1,000 Mbit/s and two rounds of 10 s, in
three alternating runs of each commit on 32 AMD EPYC cores. Both commits have prefetch. The connections include
those of the prefetch.

| First round; second round | Before | With invitations |
| --- | --- | --- |
| Connections per sampled unit | 4.6 to 4.8; 3.8 to 4.0 | 3.8 to 4.3; 2.6 |
| Depot core-seconds | 47 to 55; 43 to 52 | 46 to 49; 38 to 40 |
| 90% know of the round, s | 0.43 to 0.57 | 0.28 to 0.38 |
| The last holds the model, s | 0.95 to 1.17 | 0.95 to 1.03 |
| Worst round, s | 2.24 to 2.95 | 2.36 to 2.73 |

The round time did not change. Its last unit had uploaded to two throttling depots in turn, which the
[rules for stragglers](stragglers.md) have since shortened. The first round gains less, because new units wait for
it before the stores have computed its tokens.

**Invitations, in virtual time**, with 2,000,000 parameters and round trips of 20 ms. *Before* is the same build
without datagrams for the wait. Computation takes no time there, so these show only the protocol.

| Transfer time, s; connections per sampled unit | Before | With invitations | Also without asking |
| --- | --- | --- | --- |
| Healthy, 500 sampled, 1,000 Mbit/s; the last two of three rounds | 0.39, 0.41; 3.0 | 0.38, 0.36; 1.6 | 0.34, 0.35; 1.6 |
| Storm at a thirtieth: 1,000 sampled, 33 Mbit/s, two hostile | 15.3, 15.7; 8.0 | 13.2, 13.8, 14.1; 5.9 | 14.9, 15.8; 6.5 |
| Links of 20 to 200 Mbit/s, 1,000 sampled; one round | 5.2; 4.8 | 4.9; 3.3 | |

The connections include the prefetch. In the second row the honest links are busy throughout, and a sixth
of their bytes are the published model and the audit, which did not shrink with the links.

**Parked polls are deleted.** They left `net/http` and had their own response writer. With 2,000 polls in one
process, a parked one took 22 KB of heap and stack, and one in its handler 42 KB. A store now has a third of the
polls, and the admission scheduler paces those that end together.

**A small transfer leaves no slow rate.** On separate machines, three units of a round waited 1.8 s for their receipts
after downloads of 30 ms, and made it 0.7 s longer than the rest did. A rate is measured over at least a hedge delay,
so an update of 42 KB shows 168 KB/s on any link. After three sources that became the known rate, and each hostile
depot then got 760 instead of 250 ms. In virtual time, with 300 of 600 units sampled and two hostile depots, the
longest transfer time of five rounds fell from 1.95 to 1.20 s, in one run each. On links of 0.1 to 5 Mbit/s, the
bytes per saved update stayed within 3%.

**A source below any link is probed.** In the Tasks workload, one unit accepted 5 KB/s from a hostile depot for 43 s
on idle links. A slow known rate and two stalled sources reproduce that in `flow`: 53 s for 256 KiB, and now under 30.
The run recorded no rates, so that cause is inferred. A depot that stays just above 10 KB/s still holds such a unit.

## Overload got worse

I expected invitations to help a saturated processor, and they did not. These are the updates saved in shortened
overload scenarios, side by side on 32 AMD EPYC cores, in alternating runs: six before, and three of each later
build. The later builds also have other changes, such as the batching of blocks.

| Scenario and load | Before | Tokens outside the scheduler | Admitted, with cached secrets |
| --- | --- | --- | --- |
| `cpu-sweep`, 2,000 | 492 to 1,370 | 264 to 478 | 516 to 763 |
| Two rounds of 5,000 | 646 to 1,181 | 126 to 534 | 458 to 772 |
| Then 250 | 233 to 250 | 150 to 234 | 198 to 246 |
| `cpu-short`, two rounds of 2,500 | 81 to 262 | 79 to 168 | 128 to 208 |
| `descriptors` on four cores, 2,000 | 573 to 934 | 765 to 915 | 683 to 938 |
| The same on two cores; void rounds | 1 to 76; one | 0 to 9; three | 0 to 32; two |

At first, the key exchanges for a sample of 5,000 took 32% of the stores' processor. They now wait for idle time like
a prefetch, and a store keeps 32,768 secrets. The rest of the loss was not isolated. The first suspect is that seven
stores share one core here, and each computes its tokens whenever its own queue is empty. That was
[wrong](room-for-work.md).

## Built and not kept, or not built

| Option | Why not |
| --- | --- |
| Send a small update without asking first. Built: a unit grants its own first request. | It is the last column above. It gains one round trip where links are idle. Where they bind, uploads wait for seconds, another store often grants first, and both then replicate the blob. |
| Push the patch with the notice | It saves one round trip of 20 ms, and none for the two thirds that prefer a hostile depot. The poll would have to name a base that the prefetch may still change, and would send bytes to units that skip the round. |
| Push the receipt in the response to the upload | The request for it takes 30 ms on the same connection, while the commit takes 200 ms. Failover needs that request anyway. |
| Assign depots by a hash with weights | The random order of a unit spreads as well as a hash. Weights need a source that a hostile depot cannot set, while invitations follow what each link delivers. |
| Datagrams without a token | One burst of forged addresses would fill the queue in front of every honest unit. |
| Send the notice as the invitation | Every unit would pay 1,400 bytes each way at two depots that it rarely needs. |

## What stands in the way

- **Two hostile depots cost the last unit two hedge delays**, and two handshakes that the polls had paid before the
  opening: 2 × 310 ms in virtual time. Asking two depots at the second hop would not help, because one hostile depot
  can take its turn in the download and the other in the upload.
- **Uploads still wait with a connection.** In the scaled Storm a unit asks three or four stores while their queues
  take up to 6 s. An invitation for uploads would remove most of its 5.9 connections, but gain no link time.
- **Depot CPU.** In a profile of Default at half its size, the stores spent 17% on encoding patches, 8% on
  handshakes, 6% on verifying model files, 3% on tokens and 3% on datagrams.
