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
