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

Not solved: every unit and command still reads the whole genesis file.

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

These runs and the code showed further costs, none of which is fixed:

- **Old copies are not exercised.** The harness has 60 past copies, but 16% of these units would have an older one, which makes
  their patches larger. A round would then have about 230 bases, and the patch cache holds the size of 20 copies, so by
  calculation a store would encode the same patches repeatedly. Both numbers should grow with units / sampled units.
- **Connections.** A sampled unit made 14.9 attempts to connect, against 5.8 to 9.0 at 200,000 units. The store that was inspected held 9,592
  descriptors, near its limit of half of 20,000. In two minutes of its profile, handshakes took 18% and garbage collection 22%.
- **A dead depot turns plain check-ins off.** A unit that cannot connect uses TLS for twelve periods, although that failure says nothing about TLS.
