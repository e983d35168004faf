# Bounded work per unit

## Problem

Every retry loop and hedge of the client dialed by itself. After an outage of 16 s, each unit made 100 to 170 connection
attempts, and the next round saved 267 of 1,000 updates. The refused dials turned out to be harmless. The damage came
from handshakes at stores that were up but slow, mostly of units that the round had not even sampled.

## Each change

Counts are from the tests in `client/connections_test.go` and `client/checkin_test.go`, in virtual time.

| Change | Before | After |
| --- | --- | --- |
| One dial per store at a time, and none in a backoff after a failed one (`transport/dialing.go`) | 348 dials in an outage of 20 s; 14 for seven slow handshakes | At most 63; 7 |
| A refusal before the first frame keeps the connection | 169 dials for 20 s of refusals; 10 for a round lost in five queues | 7; 5 |
| A comparison asks no fourth depot while three are equally slow | 5 and 7 handshakes at latencies of 1 s and 3 s | 3 |
| Idle connections last 25 s | The connections of the polls closed after 5 s | Kept |
| A check-in races three plain requests before one with TLS | A dead preferred depot, or one answer after 2.5 s, caused TLS for 12 periods | No TLS |
| An idle unit defers its comparison after an outage or a late publication | 3 handshakes of every unit at once | One plain request |

In the backoff a request fails at once with the last error. Waiting for the next dial would have delayed every failover.
A TCP connect ends with its request, because the kernel's backoff of one lost SYN would otherwise block the store. A
handshake outlives its request, and goes to the next one.

## Check-ins were metastable

`compact/unsliced.toml` on six shared cores needs all of them. Once check-ins were late, each became 23 connections, and
the following rounds saved 7 and 1 updates. `overload/check-in-herd.toml` shows that with spare capacity. One run each:

| Idle units that need a comparison | Saved of 150 in the five rounds after the outage |
| --- | --- |
| Defer it by one period after an outage, and at random while plain requests are slow (93d5778) | 148, 138, 20, 120, 29 |
| Spread it over four periods after an outage, and abandon it after a failover timeout, which doubles (chosen) | 150 in each |

The first failed because plain requests stay fast while the handshakes queue. The cost of the second: after an outage that
hid a round, an unsampled unit sees a release or candidate four periods later on average, and at most 24 rounds later.
With twice the fleet and cores, the first saved 228 to 300 of 300, and 77098b6 saved 0 to 2.

## All changes together

All processes shared six AMD vCPUs of a busy machine. A cell is one run, with a period of 15 s.

| Saved in the round after | Without, 2,000 units | With, 2,000 units | 77098b6, 5,000 units | With, 5,000 units |
| --- | --- | --- | --- | --- |
| An outage of 16 s | 232 of 400 | 400 | 20 of 1,000 | 508 |
| A restart of 2 s | 400 | 400 | 764 | 1,000 |
| A partition of 30 s | 400 | 400 | 1,000 | 1,000 |

With 5,000 units a healthy round takes half of the period there, and the round after the outage has 11.5 s, so 99% is
shown only for the smaller fleet. A unit made 48 instead of 171 connection attempts in the round of the outage. With 200
sampled units on the links of `links/cellular-two-hostile.toml`, a saved update cost 4.346 instead of 4.326 MB, in one pair of runs.

## Open

- Downloads and uploads still ask further depots by timers. With every response 3 s late, a round costs 7 handshakes instead of 3.
- Beside throttling depots, a few downloads take 7 to 14 s, before and after these changes. If the honest depots are slow
  at first, a hostile one gets a late turn, whose lead has doubled to over 2 s.
