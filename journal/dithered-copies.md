# Dithered copies

## Problem

With sliced updates, a sampled unit of the compact scenario sends 42 KB and receives 333 KB. The targets are
220 KB per download and 350 MB per unit and month.

## Options

A PyTorch port gave these entropy estimates and changes in held-out loss, with small cohorts for the 2M model.

| Training copy | Mean patch, text / bus | Text loss, 25K / 2M parameters |
| --- | --- | --- |
| 6 bits | 547 / 126 KB | |
| **5 bits, 2 variants** | 388 KB / not run | 0.0 / 0.2% |
| 4 bits, 4 variants | 275 / 72 KB | 1.0 / 0.7% |
| 4 bits, no dither | | 4.6% / not run |

Exact tensors in bfloat16 save another 29 KB. Predicting from one of four variants costs 1.7%, so stops keep the 8-bit
copy. Four variants and [slices](sliced-updates.md) would exceed the margin of 1%, so the count is a constant.

| Question | Choice | Alternative, not built |
| --- | --- | --- |
| Storage | Stores derive a variant on request. Repair, retention and archives are unchanged. | Two more files: 1.2 GB per depot and day |
| Verification | Two hashes in `ModelHashes`, so that segments, patches and cache paths apply | Hashes of patches, which would freeze a compressor |
| Base of a patch | A trailer names the 8-bit copy. A CRC-32 keeps a damaged base from making honest stores look corrupt. | An index of past variants on each store |
| Variant of a unit | Fixed by its key | By round: a patch between variants costs a bit per weight |

## Results

The scenario's synthetic past copies are unchanged. At 200,000 parameters, a test bounds their mean patch by 33.3 to
34.5 KB between 8-bit copies, and by 22.0 to 23.2 KB between dithered ones.

These are mean patches of the 2M model in the [cohort study](sliced-updates.md#full-cohorts), from the product's encoder, when
a tenth of the units is sampled. No base is older than round 1, which makes the early figures somewhat low.

| Task, updates, round | `1bit`, 8-bit copies | `1bit/8`, 8-bit copies | `1bit/8`, dithered copies | Candidate, from round 1 |
| --- | --- | --- | --- | --- |
| Bus with Adam, 500, round 20 | | 131 KB | **68 KB** | 210 KB |
| The same, round 30 | | 122 KB | **63 KB** | 240 KB |
| Text, 1,400, round 20 | 717 KB | 745 KB | **516 KB** | 1,047 KB |
| The same, round 60 | 462 KB | 513 KB | **337 KB** | 1,183 KB |

The bus task is far below the target of 220 KB, and the text task misses it. The noise of slices makes its patches 4 to 11% larger.
A candidate is now a patch from the previous candidate, which is older than the last training copy. Stores encode up to twice as many
distinct patches, and each model costs two more hashes of 2 MB.

The first fault scenario with dithered copies reported every download as a violation. The promise check knew only a model's three
stored files. It now also accepts the two hashes of the round's base model, which it recomputes independently.
