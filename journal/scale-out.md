# Several stores per depot

## Problem

Adding stores hardly lowered the work of each, and slowed publication. The question was which work of a store does not fall as
1/k with k stores per depot, and which grows.

## Counts

Each request to a store was logged with its route and bytes. The runs are in virtual time, so a busy machine cannot distort them: 7 depots, of
which two pause, 400 of 800 units, 300,000 parameters, `1bit/8`, links of 35 Mbit/s and a period of 15 s. Figures are per store and round, as the mean over all stores and two rounds of one
run. A sum has 330 KB. The last column also has the new repair planner, which removed the takeover reports and the polls of siblings.

| | k = 4 | 8 | 16 | 8, with ranges and neighbors | 16, with all changes |
| --- | --- | --- | --- | --- | --- |
| Downloads, KB | 205 | 102 | 52 | 102 | 52 |
| Sums sent, KB | 837 | 1,149 | 2,988 | 575 | 505 |
| Subtotals from the busiest store, KB; then all its sums for siblings | 1,298 | 2,506 | 4,624 | 939 | 974 |
| Probes | 263 | 479 | 927 | 207 | 278 |
| Attestation streams | 34 | 69 | 140 | 19 | 40 |
| Pages of unit reports | 20 | 41 | 84 | 10 | 17 |
| Takeover reports; polls of siblings | 47; 31 | 97; 67 | 197; 121 | 97; 67 | 0; 0 |
| Transfer time, s | 1.05, 0.97 | 1.36, 1.40 | 2.21, 2.31 | 1.25, 1.47 | 0.97, 0.94 |
| Publication, s | 0.41, 0.36 | 0.25, 0.29 | 0.25, 1.21 | 0.32, 0.30 | 0.21, 0.18 |

Uploads, replicas, downloads and prefetches already divided evenly. Four things did not.

**Sums went through one store.** With two depots down there is one holder set. Its responsible store fetched k − 1 running sums and sent k − 1
subtotals. Once that took 3 s, every sibling repeated the work, which is the jump at k = 16.

**The validator sent each block 3k times.** I first blamed the paused depots for the transfer time, which grew with k. But all uploads
had ended before the pause, and 48 feeds of 150 KB take 1.7 s at 35 Mbit/s. The ranges and neighbors changed nothing there.

**Every store talked to every other**, for probes, attestations and unit reports.

**Every store exchanged keys with the whole sample** for its tokens, and counted its siblings' blobs as its own pending work.

## Sums

| Option, for one holder set and a sum of S bytes | Busiest link | Verdict |
| --- | --- | --- |
| One store collects and distributes | (k − 1) × S each way, one after the other | The old design |
| A binary tree | 2 log k transfers of S in series | Counted, not built |
| **Each store adds one range of all parts, and the ranges are joined** | About 3 S | Chosen. The records of a range are a substring of the encoding, so the bits and the attestations are unchanged. |

Holder sets are still divided first, and a set gets k / sets ranges. With five or more sets, a store thus sends about one sum per set
whatever k is. That is inherent: a blob's store is chosen before its holders are known. If the blobs of a set are smaller than those sums, they are fetched instead.

A sibling that answers probes now gets 10 s instead of 3 before its work is repeated, and one that does not gets none. A few updates after a
speculation extend its sums with their blobs, so a late update causes no exchange at all, also at k = 1.

## Feeds

| Option | Blocks that a validator sends | Verdict |
| --- | --- | --- |
| f + 1 feeds per store | (f + 1) × k | Still used up to two stores |
| Stores relay blocks to their siblings | f + 1 | Not built: a further hop for every receipt, and a second feed server |
| Only the own validator, and the comparison of heads every 2 s | k | Not built: a slow validator would delay every receipt of its depot |
| **The other feeds carry only checkpoints, until one is ahead for 250 ms** | k | Chosen. A feed from a height beyond the ledger already does that, so validators are unchanged. |

Standby first had no checkpoint timeout, and each return to it selected the next validator. With the own validator cut off, a feed thus
reached a hostile validator that sent only heartbeats, and stayed there: the store followed the ledger only by its comparison of heads.
A feed now keeps a working validator, and replaces one in standby after the usual 8 s. The test fails without either change.

## What is not divided

- **The next model.** It takes 25 ns per parameter on one core, and its files have 9 bytes per parameter, which take 72 ns at 1,000 Mbit/s. Each
  store needs the whole copy, and SHA-256 is sequential. Computing it everywhere is therefore cheaper than sending ranges of it.
- **Model files.** One owner per depot would save 8 of 9 bytes per parameter on its siblings. It needs a relay for readers of old models, and was not built.
- **The ledger**, because every store serves receipts.
- Hashing a model file once instead of twice on opening would save 0.15 s per store at 47.7 million parameters, under 1 of Large's 325
  core-seconds, and was not built. Running sums already check a CRC instead of hashing a blob again.

## Four times the units, and the loss of a store

Virtual time, two depots stopped, `int8` updates, one run each.

| | One store | Four |
| --- | --- | --- |
| 250 units per store, 30 KB, 10 Mbit/s: transfer in the second round, s | 14.3 | 15.6 |
| The same in the first round, which starts without connections; its publication | 19.1; 0.2 | 29.4; 13.5 |
| 300 units in all, 150 KB, 20 Mbit/s: transfer, s, beside a limit of 19 and 4.8 | 29.2, 28.9 | 12.2, 10.9 |
| The same while one store is paused, from 1 s after an opening, and in the next round | | 13.7, 15.4; for another store 11.7, 11.5 |

Four stores carry four times the units in a steady round, but finish a fixed small load only 2.5 times as fast: with 15 uploads per store,
units repeat transfers, and stores receive about 1.7 times the necessary bytes. The long first round was not traced. With a period of 16 s and the former repair, the
pause of a second store cost 4 to 15% of the updates in three rounds; uploads then gathered at the depot whose store had just returned.

`scenarios/faults/sibling-stores.toml` kills and pauses single stores without a spare depot. It saves every update at 4 depots, and also at 10.

As real processes, 112 stores aggregated all four rounds of 300 updates and 500,000 parameters, and passed their audits. They shared six cores at a load average of up
to 400, so rounds took 12 to 60 s, and the last saved only 244 updates. A quiet run is missing.

## National on 28 machines

One run of f1c457dc, with links of 107 MB/s and up to 64% of stolen CPU time on the depots' machines. It saved every update and passed its audits.

| | 7 stores, earlier | 28 stores | Goal |
| --- | --- | --- | --- |
| Round = transfer + publication, s | 16.5 = 15.8 + 0.7 | 14.1 = 9.5 + 4.6, and 11.0 = 9.9 + 1.1 | 7 |
| Limit, s | 13.9 | 4.5 | |
| 90% have sent their last byte, s | 13.9 | 4.8, 4.7 | |
| Last byte to receipt, median, s | 0.9 | 3.8, 4.0 | |
| Depot core-seconds per period | 456 | 939, 953, with profiling | |

**The stores scale, and the ledger stands in the way.** By its profile, one validator had verified nearly all 8,400 certificates 5.3 s after the
opening. It sent a ninth of its feeds' work before that, and the rest in the next 4 s, on at most 1.1 cores. So consensus made little
progress while the stores filled the links that it shares, and then needed about a second per full block. The run has no record of views, so timeouts, packet
loss and stolen time were not told apart. A proposal that names its entries by hash shrinks a full block from 1 MB to 64 KB; [phase-tables.md](phase-tables.md#national-on-28-stores-and-storm) has the run with it.

In the publication of 4.6 s, the one store whose log was kept had attested within 0.3 s, and the next round opened on time. The reader's download was not traced.
It ended with that round's downloads, so its handshakes or pieces probably waited behind them. Replicas did not queue: the certificates followed the last bytes within about a second.
A store's profile of 38 core-seconds per period has no dominant cause: the scheduler takes 19%, patches 13%, and datagrams 6%.
