# Catch-up beside hostile depots, and dropped connections

## Problem

Returning units that preferred two hostile depots needed up to 58 s and 205 KB for 150 rounds. Heads were
requested in batches that waited for their slowest member, only the source of the largest head was asked for
proofs, and a range of summaries could be verified only after its last byte.

## Decisions

- **Heads.** Whenever one is late, two more depots are asked at once, and the first three count. Any three depots include an honest one.
- **Proofs.** A head brings the one from the stored checkpoint. For those between heads, the other sources are asked once the first is late or has failed. Only the first is blamed, because only it must have the log.
- **Summaries arrive newest first**, so the head authenticates the first and each the next. The next source continues where
  one failed. Small ranges would bound the waste as well, but need five requests instead of one without any attack.

Against mock stores, 150 rounds cost 50 KB without an attack, and 49 to 58 KB with each of six. Those are bytes that the unit
read; a hostile source can also fill its receive window.

## The storm

The target for 5,000 units at once is 8 s and 80 KB. At first, 6 to 12 of them gave up with two of three heads. I suspected the link
scheduler, because heads and summaries share a class with 3% of a busy link. That was wrong: its queue was empty in every sample.
Traces of each request showed that processors and lost packets made every step slow, with handshakes of up to 3 s, and that
a hostile depot could hold up each of up to six steps.

| Cause | Change |
| --- | --- |
| A hostile store is idle, so its head is the largest and it was asked first for everything | Summaries come first from the promptest depot that has them |
| Its invalid proof dropped its head. The next head was larger again, and needed all proofs anew. | Any source of a head may supply the proof |
| The proof from the stored checkpoint was a step of its own | It comes with the head |
| With two slow depots among the five that were asked, one lost handshake was enough | The last two depots are asked as well |
| A header took the turn from an honest source of summaries, and then held it for 4 s | A source needs 3 KiB first |
| A quarter of a store's CPU decoded and encoded summaries | It sends the stored bytes |
| An endless head cost two TLS records | A store must declare the length of a small response |

Each row is one run on separate machines, and in all but the last the load generators were saturated. Changes of one row were not measured apart, and
check-ins and the data path changed between the rows.

| Run | Units that finished | Worst unit | Median |
| --- | --- | --- | --- |
| Release 0.1.0, abandoned rounds | 5,000 | 21.6 s, 269 KB | |
| First design | 4,988 | 20.2 s, 140 KB | |
| With announced samples; 202 rounds | 5,000 | 17.1 s, 152 KB | 7.4 s, 68 KB |
| The first five changes; 145 rounds | 5,000 | 8.4 s, 112 KB | 5.8 s, 54 KB |
| All changes; 152 rounds, other machines | 5,000 | 10.8 s, 78 KB | 3.7 and 8.1 s on the two load machines, 56 KB |
| All changes; about 400 rounds | 4,997 | 12.6 s, 209 KB | 8.7 s, 122 KB |
| Later data path; 152 rounds, nine load machines instead of two | 5,000 | 1.6 s, 63 KB | |

The three failures after 400 rounds spent all 10 s of their `Sync` in one pass, mostly in handshakes, and so never retried.
A unit that has some heads now gets a second pass in any case. On eight cores of an overloaded machine, with a small
model, 4,436 units finished with 0.2.0, 4,499 before this change and 4,869 after it, in one run each; the times of
18 to 41 s followed the machine's load. The profiles had no hot spot: TLS handshakes took 28% on both sides, and the
summaries 8% of a store.

The bytes are no bound for every attack. A depot that declares a head of 16 KiB still costs that much, and 16 KiB more in headers.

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
For 20,000 units that would triple the heads at the moment when the links are needed, so only
[announced units](advance-notice.md) do the same.
