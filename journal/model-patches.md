# Model patches

## Problem

With 1-bit updates, the 2.1 MB copy was 89% of a sampled unit's bytes. A unit is sampled every ten
rounds on average, so it already has a similar copy, of one of about 60 ages.

## The copy

| Option | Result |
| --- | --- |
| A new file with packed 6-bit values and one-byte exponents | A cold download would be 1.5 MB. Every file size would depend on the model and not only on the schema, because a rollback can restore a version 1 copy. Not built. |
| **The same file, with other rules for scales and values** | Chosen. Decoders, sizes, repair and retention are unchanged, and a patch can start from a version 1 copy. |
| Scales in the optimizer state, or in a fourth file | Unnecessary. They are in the base copy, whose hash is on the ledger, so a rollback or a return restores them. The cost is one more input of 2 MB for the next model. |
| A parameter for the precision | It follows the group's encoding instead: 6 bits for `1bit`, 8 for `2bit`, the old rule for `int8`. One proposal switches both directions, and `calibrate` and the studies need no change. The cost: 1-bit updates cannot have an 8-bit copy. |

Frozen tensors keep the old rule, because fewer bits would gain nothing for bytes that never change.
Tensors of up to 1,024 elements stay exact, so the built-in model's patch is no smaller than its 3 KB copy.

The rule reproduces a copy from itself. An audit that starts at a later round checks that, and so
accepts either permitted scale of a block; an audit of the round before fixes which one is right.

## Verification

A patch that is checked only by the hash of the result lets a hostile store waste the whole transfer,
and cannot continue at another store. Hashing patches on the ledger would freeze a compressor. A patch
is therefore only another encoding of the frames of the segment chain: each 32 KiB is verified as it
arrives, and any store can continue with a patch or with plain frames. That costs 3 KB per patch. It
is also why a store without the base answers the same request with the whole file.

A hostile depot can send plain frames although it has the base. It then costs a unit one full download.

## The coder

Adam training of the 2M example, round 14, 32 sampled units; mean over a geometric age. CPU time on
a machine with a load of about 180 on 32 cores.

| Coder | Bytes | Time per patch |
| --- | --- | --- |
| zstd of the byte differences | 244 KB | 16 ms |
| Rescaled prediction, three streams, FSE | 141 KB | 17 ms |
| **The same, with four differences per symbol and escapes** | 143 KB | 10 ms |

Packing also cut the time to apply a patch from 26 to 11 ms (`go test ./internal/learning/patch -bench .`). At
round 25, the ages 1, 5, 10 and 20 took 63, 116, 158 and 226 KB.

## Loss

`fedledger-bench study encodings --encoding 1bit --seeds 1` on the Montevideo stops. The loss is that of the
copy, which stops serve, against int8 updates with the old copy. One seed, so tenths of a percent are noise.

| Model | Rounds, sampled units | Loss | Mean patch | With the old scales |
| --- | --- | --- | --- | --- |
| 2M, Adam | 70, 20 | +0.11% | 144 KB | 435 KB |
| 2M, SGD | 70, 20 | -0.12% | 59 KB | 151 KB |
| 38,097 weights, Adam | 100, 24 | -0.04% | 7.1 KB | 11.3 KB |
| 38,097 weights, SGD | 100, 24 | -0.49% | 5.8 KB | 8.0 KB |

## Unit memory

Three units with the 2M example peaked at 61 to 65 MB. Neither a lower heap limit nor releasing pages between
the round's stages helped. The trainer's input file was still uncollected when its output was read and
parsed. Freeing it while the trainer runs gave 60 to 62 MB.

## Stores

Encoding 60 patches in advance would delay the round's opening or waste work in a small fleet. A store
encodes one on its first request, on up to 8 cores, so a round costs 0.6 s of CPU time. The cache holds the
size of 20 copies. Sampled units are limited by their three authorized downloads. Anonymous readers share
one encoder and a tenth of a core. Whoever exhausts that makes other anonymous downloads, which
include candidates, whole files, unless their patch is cached or starts from a copy in use.

## The simulated fleet

Units share each copy, and the result of each distinct patch, but each hashes the result itself. Real
last copies need 60 rounds to reach the steady state, and random updates average out, so their patches
are far too small. `copies = "steady"` therefore draws from synthetic past copies. They are calibrated to
333 KB, an earlier estimate with zstd, which is more than twice what the product needs for Adam.
