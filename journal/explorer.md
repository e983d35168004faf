# Explorer queries

## Problem

The explorer must stay fast at 100,000 rounds, and anonymous readers share a process with the upload path. The existing public API returns whole CBOR objects. A browser would have to download every summary for a chart, the whole unit registry for one name, and could not reach the other depots, whose certificates it cannot pin.

## Options

Figures are from `BenchmarkQueries` at 100,000 rounds, on a busy machine.

| Chart data | Cost | Verdict |
| --- | --- | --- |
| Read all summaries per request | 1,160 ms and 71 MB with their JSON (9.6 ms at 1,000 rounds) | Grows with the ledger |
| Exact aggregates per range in the database or in memory | Not built | A new stored format, or a scan after each restart, for a chart |
| One summary per bucket, at most 240 | 3.2 ms and 22 kB (1.6 ms at 1,000 rounds) | Chosen |

Sampling can miss a single void round, and the page says that it is a sample. A fixed stride would alias the daily cycle of 288 rounds into a slow false wave, so the offset within each bucket is pseudorandom. Buckets start at multiples of a power of two, so the curve does not change shape with every round.

A unit's history reads manifests (4 ms each, 16 cached) and not blocks. `GetUpdateCertificate` would evict the entry trees that receipts share, a full block takes 21 to 27 ms to decode, and a block does not hold exclusions. An open round reuses `round.BuildManifest` on the updates so far (5.9 ms), so one code path serves all phases.

Queries run one at a time, which caps public readers at one core without a per-client rate limit. The response is written after the query has returned, so a slow reader holds nothing.

Verifying in the browser was rejected: the store that is being checked would serve the verifier. Each page shows a command instead. No existing command printed a block hash to compare, so `fedledger block` was added.

## History, searches and refreshes

Proposals, releases and model hashes are indexed in memory, with 32 bytes per round, which avoids a stored format. Built by the first reader, the index held the one query core for 1.9 s at 100,000 rounds against 60 ms at 1,000, the worst gap of all queries. The store now builds it at its start and extends it in each round.

An update hash is found by scanning encoded manifests, a day at full size per request. A table by hash would add 2,000 random keys per round to every daemon's database and need a migration, for a rare search; it was not built.

A unit is silent after 5 missed samples. With 30% random dropout, 3 would list 540 of 20,000 working units and 5 lists 49.

Replacing the content each second lost clicks, focus and the selected chart point. A refresh now edits the existing nodes, and waits while a button is down, because a row that moves also loses its click. Lists that grow at their start are paged from their oldest row.

## What failed

- The search form overflowed at 390 px, because a flex item's minimum width is its content. The browser test now measures every page at 320 px, with a stop name of 128 wide letters.
- The first health query asked every store, so one depot that drops packets would have delayed the overview by the 2 s timeout. It now skips stores that fail their liveness probes.

## Time of each query

The table gives the mean time of a query with its JSON encoding, without cached manifests. The synthetic ledgers have 1,000 or 100,000 void rounds, followed by rounds of 20,000 units and 1,400 to 2,000 updates. The machine was a busy 32-core AMD EPYC.

```sh
go test ./internal/daemons/store/query -run '^$' -bench Queries -benchtime 20x
```

| Query | 1,000 rounds | 100,000 rounds | Response |
| --- | --- | --- | --- |
| Overview | 0.04 ms | 0.04 ms | 2 kB |
| Charts of all rounds | 1.8 ms | 6.6 ms | 28 kB |
| Page of rounds | 0.4 ms | 0.5 ms | 18 kB |
| Page of proposals | 0.02 ms | 0.02 ms | 3 kB |
| Finished round | 2.8 ms | 4.5 ms | 9 kB |
| Open round | 1.4 ms | 1.6 ms | 9 kB |
| Block of 2,000 entries | 14 ms | 22 ms | 9 kB |
| Unit with 25 rounds | 7.3 ms | 14 ms | 20 kB |
| Unit with 10 updates | 25 ms | 91 ms | 10 kB |
| Silent stops, once per round | 30 ms | 28 ms | 4 kB |
| Search for a name | 2.5 ms | 14 ms | 3 kB |
| Search for an unknown hash | 30 ms | 101 ms | |
| `rounds.csv`, interleaved with other queries | 15 ms | 1.2 s | |
| Index of proposals, releases and model hashes, built in the background at a start | 60 ms | 1.9 s | |
