# Compression on the wire

**Problem.** Depot links set the round time, so every byte saved by lossless compression is time saved.

**Choice.** Stores Huffman-code replicas when the content and the link make it pay. Uploads and model copies stay uncompressed. It was removed after release 0.1.0: see [transfers.md](transfers.md#design).

## What updates contain

`fedledger devnet` trained the 2.0-million-parameter PyTorch example for 20 rounds with four unit processes, synthetic counts and default bounds. That gave 62 blobs of 2,047,230 bytes. It is one model and one task. Ratios are compressed over original size. Times are medians over the blobs of the best of five runs, on one core of a loaded AMD EPYC.

| Codec, from klauspost/compress | Ratio | Mean | Encoding, ms | Decoding, ms |
| --- | --- | --- | --- | --- |
| Byte entropy | 0.61 to 0.86 | 0.733 | | |
| zstd, fastest, 64 KiB window, all literals coded | 0.61 to 0.86 | 0.738 | 9.9 | 2.4 |
| Its Huffman coder alone, 8 KiB segments | 0.61 to 0.87 | 0.738 | 10.1 | 3.8 |
| **The same, 32 KiB segments** | 0.61 to 0.86 | 0.738 | 7.6 | 2.2 |
| The same, 64 KiB segments | 0.61 to 0.86 | 0.739 | 7.0 | 2.1 |

There are no repeats, only a skewed distribution of bytes. In an earlier sample zstd at level 19 was no better, and DEFLATE reached the same ratio but took 17 to 31 ms to decode.

The first six rounds average 0.81 and the later ones 0.70. An earlier decision not to build compression rested on six rounds alone. The scenario key `model.compressible_updates`, which was removed with the compression, drew normal values with a standard deviation of 22, which give 0.82, so the gains below are those of early rounds. Real values have heavier tails: eight blobs had standard deviations of 11 to 29 and a kurtosis of 4 to 7.

## Design

- **No zstd frames.** That was the plan, with a bounded window. But the sender also chooses the number of frames and tables: 2 MB in valid frames of 68 bytes took at least 37 ms to decode instead of 2.4, without any search for the worst case. With segments of a fixed decoded size, a holder builds at most 63 tables per blob and needs two buffers of 32 KiB.
- **A sample decides.** The entropy of 32 ranges of 512 bytes was 0.027 below to 0.005 above the real ratio, and takes 34 µs without the reads. The default random updates have 7.26 bits per byte, or 0.91, and stay above the threshold of 0.9. A test kept it so until 8a483504 removed the compression, because the round-time targets assume incompressible updates.
- **Transfers share one encoding through a weak pointer.** A job can wait until the cutoff, so a strong pointer would let a hostile unit pin 2 MB. The transfer limit now bounds the memory. One round at 200 Mbit/s had 312 encodings for 269 updates, which includes updates that entered at two stores.
- **A replica that is streamed while its upload arrives is not compressed.** Streams start only on a link with spare capacity.

## Gain and cost

Each pair of rows is one commit, built with and without compression and run alternately, with compressible updates of 2,000,000 parameters, 4,000 units and 30% dropout. CPU is that of all seven stores in a whole run, and memory the peak of one store. All these runs saved every update and had no violation. They predate streaming.

| Depot links | Sampled | Compression | Round time, s | Median | CPU, s | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 200 Mbit/s | 400 | off | 29.5 to 37.4 | 32.5 | 165 to 188 | 528 to 548 |
| | | on | 27.2 to 38.9 | 28.5 | 134 to 206 | 578 to 614 |
| 1,000 Mbit/s | 1,000 | off | 11.1, 11.6, 11.2 | 11.2 | 185, 214, 173 | 605 to 616 |
| | | on | 9.9, 10.2, 10.0 | 10.0 | 194, 213, 207 | 615 to 620 |
| Unshaped loopback | 2,000 | off | 8.1, 5.1, 5.1 | 5.1 | 297, 207, 204 | 463 to 545 |
| | | forced on | 5.3, 8.1, 5.5 | 5.5 | 226, 240, 220 | 592 to 632 |

**200 Mbit/s** is five runs of two rounds each, in network namespaces with emulated links on one machine, 20 ms apart, at a load average of 85 and more. Stores received 10.7 instead of 12.6 MB per update. Seven of the ten compressed rounds were faster than every uncompressed one; the other three took 33.0, 33.5 and 38.9 s. One later pair of simultaneous runs, with streaming, took 38.0, 40.9 and 31.6 s without compression and 35.4, 32.9 and 28.3 s with it.

**The other rows** are three runs of one round on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and tmpfs. The 1,000 Mbit/s links are `depots.link_mbits` with a 20 ms round trip.

**Without spare CPU, compression does not pay.** Encoding once and decoding four times take 16 ms per update, or 23 core-seconds for 1,400. On the loaded machine, with 500 sampled units, four unshaped rounds took 4.4 to 6.8 s without compression and 5.7 to 10.6 s with it. At 1,000 Mbit/s they took 7.7 to 10.7 and 6.3 to 10.8 s. A series at that rate in network namespaces was abandoned: other load left even model downloads at a quarter of the link rate, and its one compressed run saved 30% of the updates in a 21 s period.

So a store does not compress for a loopback address, or while it sends replicas at 250 MB/s. That threshold is computed, as half a core, and was not tuned on real links. A store does not measure its free CPU: one that is short of it on a slower link still compresses. `store.Config.ForcesCompression` skips both conditions, and scenarios with `depots.link_mbits` set it.

## Byzantine stores

`discard` and `wrong_norms` compute norms from the body of an offer, so they now decode it as a holder does. `byzantine.toml` then ran with 100,000 compressible parameters, 200 sampled units, 1,000 Mbit/s links and without the floods of units. All 14 store behaviors took effect, every update was saved, and there was no violation. The 41 `wrong_norms` responses were logged as 41 invalid attestations, so none of the 39 from `discard` was. `wrong_bytes` now corrupts the encoded bytes.

## Model copies: not built

| 8-bit copy | Ratio |
| --- | --- |
| The example, before and after the 20 rounds | 0.99 to 1.00 |
| After 1,000, 3,000 and 10,000 central steps of AdamW on the four units' data | 0.96, 0.93, 0.91 |
| Synthetic normal weights | 0.94 |
| Synthetic Laplace weights | 0.87 |

Each block is scaled to its own maximum, so even bell-shaped weights use most of a byte. Downloads are 31% of a depot's egress once replicas are compressed, so 0.91 would save 3% of it.

## Uploads: not built

These figures are computed from the ratios of 0.81 and 0.70, not measured in a round. Uploads would shrink by 0.4 to 0.6 MB: 9 to 15% of a sampled unit's traffic, or 3 to 5 s of a 300 s round at 1 Mbit/s. Depots gain no time in the roofline, because their egress binds: 6,536 blob sizes against an ingress of 5,936. In return, the public API would need offsets in decoded bytes, which tus does not have, and stores would decode input from any sampled unit. It is worth building where cellular data is the main cost; segments are independent, so an upload could resume at a segment boundary.
