# Publication beside hostile depots and on lossy links

## Problem

From the deadline to a reader with the model took 7.1 s with two hostile depots, and as long on lossy links with two that were merely
down. The code had five waits. They were found by reading it, and their gains were not measured apart.

| Wait | Remedy |
| --- | --- |
| Two leaders hold the cutoff or the model block | The [short timer](short-timer.md) |
| A sum or a model came over one connection, which carries 0.7 MB/s at 0.1% loss | Striped downloads |
| A hostile source kept a whole file while it sent just above the rate that started a hedge | Striped downloads |
| Two hostile attestations and one honest one end the round. The other honest stores then lost the sums, and fetched 18 MB of files from that one store. | Stores finish their computation after the summary, and serve sums for 5 s more |
| The depot of a reader's only long poll withholds the round | [Three polls](catch-up.md#withheld-rounds) |

## Striped downloads

Each depot gets a few requests for pieces of 128 KiB, and another whenever it delivers. When none is left, a depot repeats a piece
that has taken another twice its own time. No rule refers to a rate, so the same code runs at 30 and at 1,000 Mbit/s.

| Option | Verdict |
| --- | --- |
| The hedged fetch of the units, one source at a time | One connection again |
| Byte ranges, and the hash at the end | Wrong bytes identify no source |
| A list of piece hashes in the attestation | Works for sums, but the ledger has only a model's plain hash |
| The segment chain: pieces arrive in any order, and are verified from the end | Chosen: no new format, and the first mismatch identifies its source |

The best attack that the tests found withholds the first piece and answers all others at once with wrong bytes, which cannot be
verified yet. With three honest sources that alone need four piece times, it costs at most nine; silence costs five.

Units do not stripe: 42 handshakes are cellular data, and their links are the limit anyway. Neither do reads of old models, whose
size a client does not know.

## Structure

The exchange of sums was one goroutine per holder set, each with nested hedges. Its rules are now the step function of `sumexchange`,
and the total is one more holder set. That removed the second hedge implementation, the download meter and the reservation of signers.

## Results

[earlier-figures.md](earlier-figures.md#publication-beside-two-hostile-depots) has the figures. Without an attack, publication at
1,000 Mbit/s is no faster than before. The lossy figure is from one emulated run on a busy machine, in which the sums took 0.5 to 1.1 s.

## Large models

At 47.7 million parameters, publication took 4.4 to 4.9 s on separate machines, and the reader's link needs 1.5 s. The suspects were
the exchange of sums, hashes and fsyncs. In local runs with enough processor time, the logs cleared them: speculation had
finished, and stores attested within 53 ms of the cutoff. The download remained. Thirty requests of 128 KiB are 3.9 MB in flight, and
stores answer late while the next round fills their links.

The file of 191 MB from five sources over one link of 125 MB/s, in virtual time (`TestLargeFileFillsTheLinkOfItsReader`), s:

| Piece | Answers after 20 ms | After 100 ms | The same, two more sources silent | After 300 ms, two silent |
| --- | --- | --- | --- | --- |
| 128 KiB | 1.56 | 5.01 | Not run | Not run |
| 512 KiB | 1.56 | 1.99 | Not run | Not run |
| 1 MiB | 1.56 | 1.87 | 1.93 | 3.09 |
| **A 64th of the file, up to 2 MiB** | 1.56 | 1.79 | 1.79 | 2.38 |

The delay of the real stores was not recorded, so the match of 5.01 s with the measured time makes this only the likely cause. Files below
16 MiB are unchanged, and so is Storm, whose model has 8 MB. Its 5 to 8 s were not reproduced. The pacer already gives the first three
downloads of a new model priority, so its new connections, which wait in the admission queue, are the better suspect.

## A round with a replacement

With a `replace-model` of 21 million parameters, two partitioned depots, links of 1,000 Mbit/s and 100 sampled units, that round took
11.8 s to publish, and its neighbours 1.1 and 1.3 s. The stores had attested within 6 ms. Stores and readers both took "the new model" to mean
the next round's base model, which after a replacement or a rollback is another. So the reader did not use stripes, and the one
store that it asked served it as a background read, with down to 6% of the link, while every unit downloaded a whole copy. Both now also count
the result of the last summary.

The same scenario then published that round in 0.44 s, and its neighbours in 0.47 and 0.72 s. Both are single runs on a shared machine, and the second
also has prefetch and the larger pieces. The round after a replacement still costs every sampled unit nearly a whole copy, because units cannot prefetch a pending model.
