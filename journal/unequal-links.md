# Admission on unequal, thin and lossy links

This replaces the admission of [transfers.md](transfers.md).

## Problem

An entry store lowered its rate of uploads while a probe or an acknowledgement showed a queue at a needed holder, and raised it
otherwise. That signal is binary, and comes seconds after the uploads that cause it.

- **Unequal links.** Over a hundred streams piled up at the thin depots. Each was hedged to another thin depot, and the debt then left
  those links idle, although they are the bottleneck. They received 3.8 GB where 2.8 GB were needed.
- **Cellular units at 200 Mbit/s.** The incoming links oscillated between 17 and 25 MB/s. Multiplicative steps in both directions
  never equalize the stores, so one sent 4 MB/s for a minute while 600 uploads waited there.

## Design

The *backlog* of a holder is what it lacks of the bytes that another holder has acknowledged. It raises that holder's cost, an upload
waits while it would need a holder with more than 0.5 MB, and no stream is hedged to such a holder. Uploads otherwise start at the rate
of the outgoing link. The controller, five of its constants and the measurement of incoming queues are gone; the backlog has five constants.

## Simulation

Transfer times in virtual seconds. Ranges are two seeds. The last column is the upload delay at p99, with two dead depots.

| Variant | Unequal links | Two dead | Cellular, 200 Mbit/s |
| --- | --- | --- | --- |
| Controller alone | 55-58 | 27.1 | |
| Wait while the predicted lag exceeds 0.3 to 2 s; rejected | 53-56 | | |
| Wait for a backlog | 42-46 | 34.4 | |
| The same, but only from a lag of 150 ms | 43-48 | 27.0 | |
| And the backlog as a cost | 37-39 | 27.0 | 20.1 |
| And an additive increase; rejected | 38 | 26.9 | 16.0 |
| No controller, 0.8 of the link's rate; rejected: compact rounds take 20% longer | 38 | 27.6 | 16.5 |
| No controller, no rate limit; rejected | 50 | 26.9 | 14.3 |
| No controller, the link's rate | 39 | 26.8 | 12.2 |
| After the shortest hedge delay fell from 700 to 300 ms, for hostile holders | 48 | 26.6 | 11.6 |
| No hedge to a holder with a backlog | 41 | | |

## Real links

With packet loss, every holder is behind in some jobs although no link is full, and the window left a fifth of each link idle. The
tolerated lag therefore grows with the lowest usual lag of any holder. The simulation has no loss, and did not show this.

Each row is one round on separate machines at 200 Mbit/s with 0.1% loss and two hostile depots. The roofline is 130 s. Other changes of
the transfers landed between the rows.

| Admission | Transfer time |
| --- | --- |
| Controller, and a backlog from a lag of 150 ms | 172 s |
| No controller, 0.8 of the link's rate | Over 165 s |
| The link's rate, and a tolerance that follows the usual lag | 158 s |

## The window beside hostile depots

The remaining figures are single runs of `fedledger-bench emulate` on 4 to 16 cores of a busy machine.

At 30 Mbit/s the first round saved 96%, and cellular units waited 21 s longer beside hostile depots than beside dead ones. The guess for
the former was the 20,000 heads of an opening for which all units wait. The emulator did not confirm it: the unsampled units move 59 of 1,350 MB, and 90% of them have
their head after 7 s. Traces of the scheduler showed two faults of the window instead.

- **Hostile depots switched it off.** Their debt kept streams away from them, so they had no backlog and counted as ready holders. An honest holder
  then had 29 streams and a lag of 13 s. Units left such stores, and replicas went to the hostile depots again. A depot that has wasted
  two blobs since its last attestation no longer counts.
- **A backlog is relative to the fastest holder.** With five honest depots, all incoming links fill together. The unacknowledged bytes are now also limited, to 0.5 s of the link.

| 30 Mbit/s, two hostile, 1,000 sampled | Transfer time, s | Receipt p50, s | Failed requests per saved update |
| --- | --- | --- | --- |
| Small patches, no change | 78 | 8.3 | 3.8 |
| The limit on unacknowledged bytes, and a lowest capacity of 1 instead of 3.5 MB/s | 77 | 3.3 | 1.8 |
| Patches three times as large; only suspect depots do not count | 79 | 2.5 | 1.6 |
| And the limit on unacknowledged bytes | 75 | 2.5 | 1.7 |

The lower capacity was rejected: the estimate fell to 2 MB/s, and left 40% of the link idle for 15 s.

## Packet loss again

With the window in force beside hostile depots, one connection that loss had slowed could close it. Lossy and unequal links pull in opposite directions here.
Times are transfers in seconds. Rates are what an honest depot received, in MB/s, in runs that were ended early. The simulation has half the units, and two seeds.

| A holder has a backlog if | Lossy | Unequal, simulated | Unequal, emulated |
| --- | --- | --- | --- |
| One stream is late, before the changes above | | | 41.0 |
| One stream is late | 202 s; 14 MB/s | 20-22 | |
| Over a third of its streams are late | | 20-21 | 35.7 |
| At least half are late, and four of all live depots must be ready too | | | 37.6 |
| **Most are late** | 166 s; 19 MB/s | 22-23 | |
| Most are late, with a tolerance of 12 instead of 4 usual lags | 155 s; 20.5 MB/s | 23.4, above the limit of its test | |
| Over a third, with 12 | 19 MB/s | 22-23 | |
| One, with 20 | 17.5 MB/s | 21-23 | |
| Most have a segment that is unacknowledged for 250 ms, in place of the backlog | 152 s; 20 MB/s | 51-54 | |

Release 0.1.0 took 35.1 s on the unequal links; other runs shared the cores of some of these four. The runs of 155 and 152 s had no unsampled units, which delay the first receipts by about 6 s. The last rule would have been the least code, but a thin link keeps only
a few segments of each stream in flight, so its acknowledgements stay prompt while whole blobs wait.

## Slow units in the queue

With overloaded cores, `links/cellular-two-hostile` saved 1,385 of 1,392. The late units had slow uplinks and most had sent nearly everything, so I let such units
claim a turn ahead of the queue. With free cores, both builds saved 1,391, and the delay at p99 was 40 s with the claim and 34 s without. It was rejected.
A further run with the claim shared its cores with three others, and saved 87%.

## Open

- The lossy round misses 1.1 times its roofline under every rule. Single pooled connections lag for seconds; moving a stream to another connection was not tried.
- A unit's measurements of a transfer never expire. When the emulator had no CPU for the first 90 s of a round, two of 1,410 updates were not saved. One of these units
  stayed at 3 KB/s, the rate of a throttling depot, until the deadline, probably because the honest ones had been slower when it compared them.
- The rounds on separate machines at 1,000 Mbit/s were not repeated with this window. An emulated pair was limited by the CPU, and inconclusive.
- On unequal links, the three thin ones receive about 3.4 GB where 2.8 GB are needed.
