# Phases of a round for operators

The benchmark shows where the time of a round goes, because it runs the units. An operator had neither the units' times nor, without reading blocks, those of the ledger. The [manual](../docs/operations.md#phases-of-a-round) describes the result.

## The units' durations

| Option | Cost | Decision |
| --- | --- | --- |
| In the envelope | A ledger rule, both auditors, and bytes in every block forever. It would publish each unit's training time under its key. | No |
| In the signed report | A unit reports daily. A report per sampled round is three more requests, and a signature check at every store. Stores of 0.4.0 refuse unknown fields. | No |
| A header of the upload | About 35 bytes, no request and no signature. Stores of 0.4.0 ignore it. | Built |
| That header, and an exchange between stores | Every store would see all units, but a hostile depot could invent the unsigned durations of any unit. | No |

The unit cannot know its upload time when it sends the header. It states the time since its first attempt, which covers queues and failovers, and the store adds the duration of the last request.

The price is that a store sees only the units that complete their upload there: about 200 of 1,450, and in a small fleet possibly none. Units keep their store from round to round, so it is not a fresh random sample. The page and the metrics therefore give the count. They give no maximum, which one compromised unit could choose, and count a unit once per round. Compromised units can gather at one store, so its quantiles are only a diagnosis, and no verdict or alert uses them.

## The ledger's times

A header counts the updates of all tasks together, so the store looks up the block of each update of the manifest. That happens on the first query or scrape after the round, and is cached. With 1,400 updates, the whole query of a finished round takes 9 ms without caches (`BenchmarkQueries`, on a busy machine). The round itself gains only the parsing of one header and three appends per upload.

## Check on a devnet

`fedledger devnet --unit-processes 21 --simulated-units 40 --compromised-units 0 --period 10s`, on three cores. In each of rounds 2 to 5, the counts of the seven stores (6, 2, 2, 1, 5, 4 and 1) added up to the 21 unit processes; simulated units send no durations. The last commit was equal at all stores, and about 20 to 40 ms before the last receipt that the devnet printed.
