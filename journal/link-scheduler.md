# One scheduler for the link

This follows [pacer.md](pacer.md). Unless stated otherwise, figures are single runs of `fedledger-bench emulate` at 200 Mbit/s on an idle machine with eight cores. *Small* is 4,000 units, 400 sampled and a 40 s period.

## Problem

Pacing was something that a handler could ask for, and genesis, objects, blocks and the blob reads of peers did not. Twenty readers of `/v1/genesis` per store left 45% of a small round saved, and voided a full-size one (357 of 1,413). The pacer made it worse: it yielded to the queue that the readers caused.

## Design

- `Mux.Handle` takes a class, and a handler never sees the raw writer. A list of paced routes would have missed the next new one.
- Shares have weights (start-time fair queueing) instead of priorities, so none starves and each can use an idle link. That replaced the download slots with their leases, the blob throttle and the repair rate.
- Heads are scheduled too: 500 readers of 2 KB fill a thin link.
- Anyone could claim the priority of a sampled unit, and 500 readers of the 8-bit copy are more bytes than a store's units. In version 2 the claim is signed.
- The new model needs priority although its readers are anonymous. A token bucket would be empty whenever readers are present, so the allowance is per round, and reads of the previous model are demoted.

## Steps

| Change, added to the one above | Small: no readers | 20 of the genesis | 500 of everything |
| --- | --- | --- | --- |
| None | 23.4 s | 45% saved | |
| Shares (on a busy machine) | 24.6 s | 36.1 s | 89% saved |
| The rate falls faster under a long queue; a pause every 5 s empties the queue | 24.0 s | 29.6 s | 33.8 s |

The second step still voided a full-size round with 500 readers (391 of 1,393 saved). Traces showed two causes.

- After 4 s of a queue that does not shrink, the controller ignores the delay for 30 s. Its rate is then unbounded, no writer waits, and weights mean nothing. Everything outside the round now has a second limit, which halves while there is any queue and the round has transfers.
- Hundreds of socket buffers of 128 KiB hid two seconds of queue. The faster decrease then undershot to a quarter of the link. It was removed, and `TCP_NOTSENT_LOWAT` is 32 KiB. Accepted connections had not had that option at all, because Go's listeners default to Multipath TCP.

At full size on separate machines, one round each:

| Link | Readers per store | Transfer time | Cause and change |
| --- | --- | --- | --- |
| 200 Mbit/s | None | 96.9 s | |
| | 20 of the genesis | 110.9 s | All 1,408 updates saved |
| | 500 of everything | No round started | Every probe was lost, and a lost probe was no signal. It now counts as a full queue. |
| | The same | 87% saved | The controller took its own queue for foreign traffic. It now stops sending first, to test whether the queue drains. |
| 1,000 Mbit/s | 500 of everything | 38 s | Throttled readers kept old start tags, and so went before the probes. |
| | The same, corrected | 22.3-22.5 s | 20.4-21.8 s without readers |

## Model reads on lossy links

The promise check's reads of 8 MB timed out after 10 s. I expected starvation by the round. But release 0.1.0 fails in the same way with five sampled units on otherwise idle links: at 0.1% loss and 80 ms, one CUBIC connection carries about 0.7 MB/s. The check keeps its 10 s, and reads a model in ranges of 1 MiB over separate connections.

## Relayed blobs

With 500 readers, background traffic still reached 16 MB/s beside a round, where its limit was 5. A store without a replica fetched the
blob before its reader had a turn, and these reads used the allowance that is meant for the sums of a depot. A relay now waits for its
turn first, and repair reads have no allowance.
