# Compression on the wire

**Problem.** Depot links set the round time, so every byte saved by lossless compression is time saved. The question was how much trained updates contain.

**Data.** `fedledger devnet` trained the 2.0-million-parameter PyTorch example for six rounds with four unit processes, synthetic counts and default bounds. That gave 24 update blobs of 2,047,230 bytes and seven 8-bit copies of 2,100,564 bytes. It is one model and one task.

| Content | Byte entropy, bits | zstd, fastest | DEFLATE, Huffman only |
| --- | --- | --- | --- |
| Updates | 5.68 to 6.85 | 0.71 to 0.86, mean 0.81 | 0.71 to 0.86 |
| 8-bit copies | 7.97 to 8.00 | 0.98 to 1.00 | 0.99 to 1.00 |
| Encoding one update | | 10 to 17 ms | 10 to 22 ms |
| Decoding one update | | 2.4 to 7.3 ms | 17 to 31 ms |

Sizes are compressed over original. zstd is klauspost/compress with a 64 KB window and entropy coding of all literals. Times are for one core of a loaded AMD EPYC. On eight of the updates, the `zstd` command at level 3 was within 1% of that and level 19 was no better: there are no repeats, only a skewed distribution of bytes.

The copies are incompressible because each block is scaled to its own maximum, and six rounds hardly move the uniform initial weights. A model trained for longer, with bell-shaped weights, should compress a little; that was not measured. The load generator's updates are uniform over 153 values, 7.26 bits, so they would shrink by at most 9%.

**What it would gain**, computed for 1,400 updates at a ratio of 0.81, not measured:

| Traffic | Reduction |
| --- | --- |
| Depot egress: 2,000 downloads and 5,600 replicas | 14% |
| The same with 1,400 downloads | 15% |
| Depot ingress, with uploads and replicas compressed | 19% |
| Depot ingress, with only replicas compressed | 15% |
| A sampled unit's payload | 9% |

**Cost.** One encoding and five decodings per update are about 45 core-seconds a round, a third of all the CPU time of a round, so one machine would become slower. A store would have to keep the compressed bytes until four transfers end, or encode four times. A resumed upload would need offsets in decoded bytes, and every store would decode untrusted input.

**Choice.** Not built. The gain on the binding link is at the 15% that we set as the threshold, not clearly above it. If thin links make it worthwhile, start with zstd on replication alone: it gives the whole gain in egress and changes no public API.
