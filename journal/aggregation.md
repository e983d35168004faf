# Aggregation and publication

A full round has 2.8 GB of blobs, and a depot holds five sevenths of them. Fetching the rest after the
cutoff would take 7 s at 1,000 Mbit/s; the target from deadline to model is 1.5 s. So stores sum per
holder set while the round is open, and exchange sums of about 3 MB afterwards.

All times below come from one 32-core machine that also ran other work (load average 15 to 70 unless stated), so
they are rough. "Benchmark" is `BenchmarkCutoffToCertificate`: all stores in one process, 2,000,000
parameters, 21 holder sets, unshaped loopback, mean of two or three rounds. "Scenario" is
`fedledger-bench` with 900 sampled units, 2,000,000 parameters, emulated links of 1,000 Mbit/s and
20 ms, tmpfs, and a tenth of the uploads in the last 2 s.

## Running sums are only a cache

A running sum records its members and is compared with the manifest before use. Missing updates are
added from blobs, and those that a failover left on two stores of a depot are subtracted. One path
thereby covers restarts, bit rot, a lost disk, failed siblings and changes of the store list. Sums are
never written to disk, which saves an fsync per update and a recovery protocol.

## Pulling attestations

Pushing them would need buffers for rounds that the receiver has not reached, and resending after its
restart. Each store instead opens one stream to every other at the cutoff, and gets all attestations
from the start whenever it reconnects. Every store that sees three submits the certificate.

## Several stores in a depot

Holder sets are divided among the stores by rendezvous hashing, and every store adds the subtotals and
computes the model itself. That repeats the optimizer, but needs no leader and no second distribution.

The first version repeated a sibling's work after 1 s, and fetched blobs when signatures were 0.7 s
late. With four stores per depot on one machine these timeouts fired from load alone and multiplied it.

| Benchmark | One store | Four stores |
| --- | --- | --- |
| Short timeouts, sums decoded before merging | 0.23 s | 3.3 s |
| 3 s where three signatures are certain to come; merging without a copy | 0.27 s | 1.0 s |

The two changes were not measured apart. The long timeouts cost nothing within the fault model: five
holders include three honest ones. The short timeout, 0.4 s, remains for `write_quorum` below 5 and for
sets with fewer than three reachable holders. There publication takes as long as fetching those blobs.

## Hostile sources

A download starts at one signer, and at two more after 150 ms plus its size at 25 MiB/s. Adding one at a
time would let two hostile depots cost two delays. Hashed pieces from all signers at once were not
built: the duplicate requests at the end would be a large share of a 3 MB sum.

With two hostile depots the benchmark took 0.28 s (silent), 0.33 s (false attestations), 0.30 s (true
attestations, then a trickle) and 0.47 s (true attestations, then wrong bytes).

## The new model competes with the next round

The block that publishes a model also opens the next round, and 2,000 units ask for the 8-bit copy.
Downloads start in order of arrival, 32 at a time, so that the first units upload while the last still
download. A slot is leased for 1 s, which keeps slow readers from idling the link.

Reserving a slot for the float32 model was not enough. Stores attested 0.2 s after the cutoff, but
that reader then had one share of the link among dozens. Now the 8-bit downloads pause while the
model's first readers are served, for at most 0.4 s per round.

| Scenario, two rounds each | Deadline to verified model | Download phase |
| --- | --- | --- |
| Reserved slot | 2.80 s, 2.79 s | 2.58 s, 2.58 s |
| Pause | 0.59 s, 0.48 s | 2.58 s, 2.61 s |

With two depots stopped it took 0.36 s and 0.51 s. With two stores per depot it took 1.64 s and 1.52 s,
at a load average of 640; a quiet machine was not available. A store's peak memory was 644 MB.

Only a store's first readers of the float32 model gain; later ones share the link with the open round.

## Serving from the page cache

Model files are streamed from disk after a hash check that stays valid for a minute. A cache in memory
would let each slow reader of an old model pin 8 MB.
