# Patch cache

## Problem

A round of Large cost the depots 523 to 874 core-seconds. In a profile at 47.7 million parameters with 600 sampled units, 64% of a
store's CPU time was patch encoding. Every store encoded nearly every patch, and some several times, because the cache held
512 MiB whatever the model. That cache was also the largest part of the store's memory. Any sampled unit could have any retained
base encoded three times a round, and each result evicted the patch that had waited longest for a request.

## Who encodes

| Option | Encodings per round of Large | Further bytes between depots | Verdict |
| --- | --- | --- | --- |
| Every store, on request | About 430 | None | The old design |
| One depot, from which the others copy | 100, and 330 verifications | About 5 GB, beside 15 GB that a round needs | Counted, not built. A verification applies the patch and hashes the result, which costs as much as encoding it. |
| **The depot that the base selects, to which units turn** | 100 | None | Chosen. A prefetch has the slack for a depot that the unit does not prefer. |

Directing units costs balance. These figures are from 150 simulated rounds with five honest depots, geometric ages, and sizes that grow with
age^0.55. Each is the bytes of the busiest depot over the mean, as median and 95th percentile, and then the encodings.

| The order of the depots depends on | Large | National |
| --- | --- | --- |
| The base | 1.48, 1.93; 100 | 1.25, 1.47; 356 |
| **The base and the variant** | 1.33, 1.63; 101 | 1.17, 1.36; 356 |
| Both, and a unit draws one of the first two | 1.26, 1.54; 136 | 1.14, 1.29; 493 |

A depot that refuses a prefetch sends the unit on to the next, which evens out the rest.

Stores used to prepare the patches of every base that two sampled units had used in the round before. After one round without
prefetches, that made all stores encode those patches during the next publication: 54 of 224 core-seconds in one profile. The forecast is
gone, and a store prepares only the patches from the previous copy. The simulated fleet starts from a synthetic copy instead,
so its first request at an opening waits for one encoding, about 0.2 s at Large, which real units do not. Units of release 0.4.0 do not
prefetch, and likewise wait for theirs.

## Bounds

| Idea | Why not, or what remains of it |
| --- | --- |
| A budget per unit | 2,000 units with one encoding each are 300 core-seconds per store. |
| Evict the largest patch, and never encode it again | A model that has converged has thousands of bases with equally small patches. |
| Only recent bases are free | After an outage, all honest units have old bases. Signed requests therefore share a quota of twice the number of recent patches. |
| **The age of the base, from the ledger's index** | It orders the evictions too, and no request can change it. |

The first encoding from a recent base was at first free for anyone, so that a proxy could fetch it. One anonymous reader could then force 120
encodings per round, task and store, so it now needs the signature of a sampled unit. A proxy has the budget of its address, and gets every cached patch.
Compromised units can buy twice what the old design spent in every round, and anonymous clients four tenths of a core. In a test, 6,000 signed requests for 3,000 old bases cause
at most 395 encodings, and no recent patch is encoded twice. They can still spend the quota and the budget, and an honest unit with an old base then gets a whole copy.

The first 64 MiB stay in memory, so the patches of an opening and small models never wait for a disk. Files are not synced, and no
later process reads them. Their checksums are in memory, and a failed read ends the response and discards the file.

## Encoder

Half of the time is the library's entropy coder, whose format units of 0.4.0 need. Three changes around it, timed together on one idle AMD
EPYC core, with three alternating runs of `go test -bench DitheredFile -cpu 1 ./internal/learning/patch`: a histogram in four tables, dithering
on arrays, and a path for codes without escapes. The patches have the same sizes.

| Patch of 8 million parameters | Encode before, ms | After | Apply before, ms | After |
| --- | --- | --- | --- | --- |
| 224 KB | 27.6, 28.6, 28.5 | 22.6, 22.1, 24.1 | 19.8, 21.9, 20.1 | 17.0, 17.0, 17.7 |
| 935 KB | 27.3, 27.9, 26.8 | 23.4, 23.0, 27.9 | 20.0, 21.3, 21.8 | 17.1, 17.4, 24.2 |
| 1,851 KB | 43.0, 41.2, 44.5 | 35.6, 37.0, 51.6 | 29.2, 29.5, 30.0 | 29.5, 38.7, 42.8 |

Encoding is 15 to 20% faster, and applying a small patch 15%. The third run of the new code was slower in most rows, and large patches
show no gain in applying. At 3 ns per parameter the encoder is four times the hash of its input. A coder of our own with fixed tables might halve that, for
about 10 core-seconds of a Large round, and was not built.

## Results

Single runs on four cores of a busy machine, with two partitioned depots. CPU time there varies by about a quarter.

| Scenario | Measure | Before | Cache and prefetch | Also without the forecast |
| --- | --- | --- | --- | --- |
| 47.7 million parameters, 600 of 6,000 units | Peak of the honest stores, GB | 1.21 to 1.33 | 0.62 to 0.66 | Not run |
| | Depot core-seconds of a round | 252 | 259 | Not run |
| 11.9 million, 500 of 5,000 units | Peak, GB | 0.46 | Not run | 0.35 |
| | Depot core-seconds of two rounds | 69, 54 | Not run | 34, 33 |
| | Of the stores' time, patch encoding | | | 26% |

The 259 is why the forecast went. That run also overloaded its four cores, so that prefetches took four connections each and
several depots encoded each patch. The last column includes the faster encoder and sums. The full Large workload was not run with these changes here.
