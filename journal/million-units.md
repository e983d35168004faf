# Ledger limits at a million units

## Problem

With 1,000,000 units, `genesis create` refused the 91 MB list, and the limit of 2^20 active and revoked units left
48,576 replacements for life. Reading the code showed two more costs. Each round with a change of one unit stored the whole
registry again, 62 MB: by calculation 11 GB a day per daemon if a tenth of the units is replaced each year. And each swap
sorted the registry twice, whenever a validator checked it.

## The registry

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Deduplicate large objects in the database | Archives, snapshots and `unit check` still transfer 62 MB, and each opening still encodes it |
| The previous registry's hash and a list of changes | A restore reads a chain of unbounded length |
| A Merkle tree of fixed-size pages | An insertion shifts every later page |
| **256 pages by the first byte of the key, above 65,536 units** | Chosen. A change stores one page of 242 KB and an index of 9 KB, and a unit finds itself in one page. Smaller networks keep one object and one request. |

Batches are merged into the sorted lists instead of sorted with them.

Active units keep their limit. Revoked keys must stay listed, or a delegate could undo a revocation, so all units together
are limited by their size, which a count of four million could not bound: 190 MiB holds 3.2 million pseudonyms.

## The replay index

It needs 16 MB per 1,000 sampled units at the default window, in every validator, store and auditor, and an audit of one round
downloads the manifests of the whole window.

| Option | Verdict |
| --- | --- |
| Sorted or sharded arrays of the hashes | By calculation 36 to 45 bytes per hash instead of 80, and the same manifests |
| Compare 96-bit prefixes | 31 bytes, but a collision costs 2^48 hashes and would split the verifiers of earlier versions, so both forms would stay |
| **`--sample-size` lowers the default window to 2^21 hashes** | Chosen: 69 rounds for 30,000, in which a unit of a million is sampled twice. One changed byte evades the rule at any length. |

The limit of 32,767 sampled units already admits 30,000.

## Measured

One run on a shared 32-core machine with a load average of 70 to 90: 1,000,000 enrolled units, 30,000 sampled, seven validators,
two to four stores, and no running units, so every round was void.

| Step | Result |
| --- | --- |
| `genesis create`; `genesis sign` | 11 s; 8 to 10 s, for a file of 130 MB |
| `proposal create swap`; `unit find`; `status` | 6 s; 8 s; 2.6 s, most of which is parsing the genesis file |
| Peak memory of a validator; of a store after an explorer search | 354 MB; 579 MB |
| The first search of the explorer | 5.6 s |
| Audit of 11 rounds with a swap, in Go; of round 2, in Python | 7.7 s; 70 s |

## The genesis file

Real binaries, seven depots and one real unit on four shared cores, with 1,000,000 enrolled units. One run per column.

| Cost | Complete file | File without the list |
| --- | --- | --- |
| File | 130 MB, or 45 MB with gzip | 6.7 KB |
| Unit: peak memory, CPU time, disk | 245 MB, 19 s, 249 MB | 38 MB, under 1 s, 0.1 MB |
| `status`; `unit check`; `proposal sign` | 3.6 s; 2.5 s; 3.0 s | 0.2 s; 0.2 s; 0.1 s |

| Option | Verdict |
| --- | --- |
| Hash the list while streaming it | Saves the memory, but neither the file nor the time |
| A small genesis, and 200 proposals of 5,000 units | Works without code, with 1,000 signatures |
| The network ID covers the list's hash, and readers stop at the list | Built first. It needed two decoders, and a text search of the file for the unit's key. |
| **The same ID, and a second file without the list** | Chosen: one decoder. Depots, signers, archives and audits from height 0 refuse that file. |

A unit with that file cannot tell that it is a first unit, so it needs `train_on_earlier_readings` to use its history.

With the complete file, `genesis create`, `sign` and `merge` took 8 to 12 s and under 1 GB. `proposal create enroll` of 5,000 units took 4.5 s,
an audit or archive of 8 to 11 void rounds 8 to 10 s and up to 1 GB, and the explorer 6 s for its first round page and 3 s for `/v1/fleet`.

## Old copies

The harness had 60 past copies, and 16% of these units have an older one. It now has six times the mean age, or 200. Their dithered patches
grow from 58 KB at one round to 645 KB at 61 and 1,034 KB at 200, and the mean from 399 to 420 KB. The growth beyond 60 rounds is extrapolated.

By calculation, one of five stores then serves about 340 distinct patches of 270 MB in a round, and its cache held 42 MB. The limit now grows with the square of
units / sampled units, up to 512 MiB. A fixed large limit would let anonymous readers fill the memory of a small network's stores.

## Catch-up

Small versions of `compact/million.toml` on four cores, which other work shared, with two depots down. The first two have about four times the
requests per core of the full scenario.

| Units, returning, within | Code | Result |
| --- | --- | --- |
| 20,000, 5,000, 10 s | Unlimited dials | Collapse: 1,806 in 20 s, then about one per second. A load process held 12,000 descriptors for 1,900 units. |
| The same, with 200,000 parameters and a period of 20 s instead of 30 | One dial per store at a time | 4,835 in 63 s; the other 165 failed their only `Sync` |
| 5,000, 1,250, 12 s | The same, and cheaper check-ins | All in 12.2 s. The live round took 12.7 s instead of 3.9, and saved every update. |

## Running units

Each row is one run, with two depots down, 42 KB updates, 30% dropout and copies without dithering. All units checked in, all
timely updates were saved, and the audits passed. The separate machines had 8 cores, 20,000 descriptors per process, 1,000 Mbit/s,
20 ms and BBR; nine more ran 27 load processes. Every process wrote CPU profiles. The roofline counts only patches and updates.

| Units, sampled | Machines, period | Rounds, s | Mean patch | Roofline, s | Store peak | Depot CPU per round, s |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000, 1,500 | One, 30 s | 1.2, 1.1 | 579 KB | | 459 MB | 66, 64 |
| 200,000, 20,000 | Separate, 50 s | 17.8, 18.2, 18.3 | 333 KB | 14.4 | 780 MB | 396 to 406 |
| 1,000,000, 30,000 | Separate, 110 s | 38.3 | 579 KB | 33.4 | 1,137 MB | 966 |

The last row is `compact/million.toml` with one measured round and no returning units, so its catch-up is unmeasured. A validator
peaked at 320 MB. Two of the load processes, with 37,000 units each, took at most 1.7 GB and 158 core-seconds in the whole run.

These runs and the code showed further costs:

- **Connections.** A sampled unit made 14.9 attempts to connect, against 5.8 to 9.0 at 200,000 units. The store that was inspected held 9,592
  descriptors, near its limit of half of 20,000. In two minutes of its profile, handshakes took 18% and garbage collection 22%.
- **A dead depot turned plain check-ins off** for twelve periods, although a refused connection says nothing about TLS. The unit now asks the next store without TLS.

## With old copies and returning units

One run of `compact/million.toml` at about 93d57785, before handshakes joined the admission queue, with twelve load machines. Copies were dithered
and up to 200 rounds old, so the roofline is 25.8 s. The first measured round took 32.2 s, and a store peaked at 2,024 MB. In the second,
250,000 units returned within a minute. Stores closed connections that they had no room for, and only 92,545 units finished their
single `Sync`, the last after 111 s. A real unit would try again. The live round saved every update, but took 77.9 s.
