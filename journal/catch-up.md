# Catch-up beside hostile depots, and dropped connections

## Problem

Returning units that preferred two hostile depots needed up to 58 s and 205 KB for 150 rounds. Heads were
requested in batches that waited for their slowest member, only the source of the largest head was asked for
proofs, and a range of summaries could be verified only after its last byte.

## Decisions

- **Heads.** When one is late, two more depots are asked at once, and the first three count. Any three depots include an honest one.
- **Proofs.** The other sources of heads are asked while the first is late. Only the first is blamed, because only it must have the log.
- **Summaries arrive newest first**, so the head authenticates the first and each the next. The next source continues where
  one failed. Small ranges would bound the waste as well, but need five requests instead of one without any attack.

Against mock stores, 150 rounds cost 50 KB without an attack, and 49 to 58 KB with each of six. Those are bytes that the unit
read; a hostile source can also fill its receive window.

## The storm misses its target

The target for 5,000 units at once is 8 s and 80 KB. Each row is one run of `catchup-hostile.toml`.

| Run | Units that finished | Worst unit |
| --- | --- | --- |
| Release 0.1.0, separate machines, abandoned rounds | 5,000 | 21.6 s, 269 KB |
| This design, separate machines, aggregated rounds | 4,988 | 20.2 s, 140 KB |
| This design, emulated on a busy machine, 100 sampled units | 4,998 | 22.5 s, 138 KB; median 8.4 s, 55 KB |

The two failures of the last row had two of three heads when the 10 s of one `Sync` ended; one error shows that an honest store
had not answered within 5 s. The cause is not isolated. The likely one is the link scheduler: heads and summaries share the class
that gets 3% of a busy link after its allowance, and hedged requests add responses that nobody reads. To try next: a larger share
for that class, heads before summaries, and no hedge for summaries while every source is late.

A second run on machines left 6 units behind. The errors that were read agree: two of three heads, and a stall timeout.

## Idle connections

A long poll is silent for five minutes. If a carrier forgets the connection, the unit saw the round one failover timeout
late and penalized an honest depot.

| Option | Verdict |
| --- | --- |
| A TCP keepalive every 20 s | Wakes the radio 15 times a round, and fails behind a proxy that times out on payload |
| Connect only just before the deadline | Cheapest, but a round that operators abandon is noticed minutes late |
| Keep the poll, and replace it 5 to 15 s before the deadline | Chosen: one more handshake per round |

## Withheld rounds

A depot that holds a long poll delays its client by a failover timeout. Readers now open three polls just before the deadline.
For 20,000 units that would triple the heads at the moment when the links are needed, so units still fail over.
