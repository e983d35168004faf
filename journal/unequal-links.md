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

## Open

- Unequal links and cellular units were measured on machines only with the controller.
- A unit that misses the deadline downloads the whole manifest, which takes 37 s at 0.04 Mbit/s. A proof of absence would remove that.
- At 30 Mbit/s on machines, 1,172 of 20,000 units never saw the first round, which follows an abandoned one. The cause is not isolated.
