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

## Adding as late as possible

A pass every 7 s decoded and encoded all 15 sums of a store, at the cost of about 40 additions each. Blobs now wait while they
are under a limit: 1 GiB for the page cache, falling by 100 MiB a second to 32 MiB when the sums are due. Above it, the largest
set is added. A compact round then encodes each sum once, and once more if later updates arrive. No decoded sum outlives its pass.

Core-seconds of all seven stores in profiles of `compact.toml`, three alternating runs on 16 cores of an idle machine:

| Run | Part | Before | After |
| --- | --- | --- | --- |
| Three rounds of 20 s, a burst | Sums and models | 29.0, 26.9, 23.6 | 18.8, 19.8, 18.9 |
| | Patches | 26.0, 22.4, 18.2 | 21.3, 21.5, 19.7 |
| Two rounds of 36 s, uploads spread over 33 s | Sums and models | 28.1, 25.4, 23.4 | 11.7, 11.8, 11.6 |
| | Patches | 12.8, 11.1, 11.3 | 10.9, 10.8, 10.4 |

These runs combine the changes below. Their gains by themselves:

| Change | Before | After |
| --- | --- | --- |
| Four 1-bit blobs in one pass, with 8-bit lanes, per blob | 375-441 us | 209-261 us |
| Packing four elements per word, per sum | 7.5-8.8 ms | 5.4-5.6 ms |
| Unpacking four elements per word, per sum | 4.3-4.5 ms | 3.2-4.0 ms |
| A speculation writes the model files; median from cutoff to attestation, on tmpfs | 9-36 ms | 0.4-0.5 ms |
| Preparing patches only in the last 2 s, and only for bases that were requested twice | | Within the noise |

The first row also has the sum in the cache, as a pass does. Alternating between four int8 blobs was slower than one after
the other, so they get no batch. Packing patch differences eight at a time gained 2 to 10% on a busy machine. Half of a patch's
time is in the entropy coder, whose format released units fix, so the remaining gain is in fewer patches per store.

Publication did not get measurably shorter. It takes 0.11 to 0.14 s when no round follows, and 0.4 to 0.8 s beside the
downloads of the next round, before and after.

Three rules keep overload from adding work. Their gains were not measured:

- The idle time before a speculation doubles each time, so a trickle of updates causes four instead of twenty.
- The wait for signatures, after which a store fetches blobs from their holders, restarts with each sum that arrives.
- Repair and scrubbing pause for up to 1 s per blob while writes are backlogged. Scrubbing compares the CRC-32 of the index file instead of hashing.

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

[Striped downloads](publication.md) replaced the hedge of this section, and the single download per signer of the next.

A download starts at one signer, and at two more after 150 ms plus its size at 25 MiB/s. Adding one at a
time would let two hostile depots cost two delays. Hashed pieces from all signers at once were not
built: the duplicate requests at the end would be a large share of a 3 MB sum.

The hedge waits while all downloads together exceed 3 MiB/s, so a hostile source that sends just above that
rate can stretch a sum to 1 s. The first test of this rule hung on a simulated clock, which exposed a bug: the
closed timer channel made each hedged download spin on a core. The gain of that fix was not measured by itself.

With two hostile depots the benchmark took 0.28 s (silent), 0.33 s (false attestations), 0.30 s (true
attestations, then a trickle) and 0.47 s (true attestations, then wrong bytes).

## Aggregating before the deadline

The figures of this section come from network namespaces with emulated links on one machine: 20 ms round trip,
4,000 units, 200 to 300 sampled, 2,000,000 parameters, 14 cores shared with other work (load average 75 to 165).
Each cell is one run and lists all its rounds, which is less than the three alternating runs that a claim needs.

A trace at 200 Mbit/s with 21 holder sets showed three terms after the cutoff:

- 0.2 to 0.8 s to encode and hash 15 sums.
- 0.9 to 1.8 s to fetch six sums of 2.5 MB, for which the link needs 0.7 s. Random choice gave one signer up to
  three of a store's downloads.
- Up to 4.9 s after the summary until a lagging store had fetched the float32 model.

Three changes followed:

1. **Speculation.** In the last 10 s of a round, after 0.5 s without a commit, stores aggregate a manifest of the
   updates so far, with the same code and signatures. The next aggregation reuses each sum whose update count is
   unchanged, and the model if all are. The clock only decides when this starts.
2. **Finishing from the total.** Stores serve the total after the summary, and a lagging store fetches these
   3 MB instead of 18 MB of files.
3. **One download per signer** at a time from each store.

| Deadline to verified model, s | Before | After | Peak store memory, MB |
| --- | --- | --- | --- |
| 200 Mbit/s | 2.19, 2.24 | 0.91, 0.62 | 476 to 476 |
| 200, 1,000, 1,000, 100, 500, 1,000, 1,000 Mbit/s | 1.57, 1.75 | 0.42, 0.30 | 493 to 488 |
| 1,000 Mbit/s, at load average 157 | 2.38, 1.22 | 0.99, 0.91 | 398 to 462 |
| 1,000 Mbit/s, four stores per depot | 3.11, 2.75 | 0.59, 0.74 | 536 to 602 |
| 200 Mbit/s, a fifth of the uploads in the last 6 s | 2.35, 2.38, 3.11, 2.02 | 1.32, 1.08, 1.62, 1.55 | 631 to 646 |
| 200 Mbit/s, a fifth of the uploads in the last 9 s | 2.27, 2.15 | 2.70, 5.51 | 446 to 536 |

In the first four rows the uploads end before the deadline, so they show the gain of speculation. In the last two,
new commits keep cancelling it, and they mostly show changes 2 and 3 and the spin fix, which were not measured apart.

The last row is a miss. Its summaries committed 0.8 to 1.1 s after the cutoff, but lagging stores needed up to 3.1 s
for the total, which bypasses the pacer and competes with the next round. Two remedies were tried on the workload
of the fifth row. Neither beat its 1.08 to 1.62 s, so both were dropped:

| Remedy | Deadline to verified model, s | Slowest download of a total, s |
| --- | --- | --- |
| Sending the total through the pacer, in the class of model files | 1.35, 2.51, 1.95, 1.24 | 0.84 |
| That, and fetching it 10 ms instead of 200 ms after its third signature | 1.60, 2.21, 1.61, 1.66 | 0.64 |

A commit cancels all running downloads of a speculation, including those of unchanged sets. Keeping them would help
when updates arrive about a second apart; it was not built.

The first version asked a sibling for its running sum only once. When that failed at three holders, the speculation
stalled until the next commit. A run with the race detector on two cores exposed it; stores now ask every second.

## The new model competes with the next round

The slot counts and the pause of this section were replaced by the [pacer](pacer.md).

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
