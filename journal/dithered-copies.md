# Dithered copies

## Problem

With sliced updates, a sampled unit of the compact scenario sends 42 KB and receives 333 KB. The targets are
220 KB per download and 350 MB per unit and month. Commit fb2eeb0 has the design below.

## Options

A PyTorch port gave these entropy estimates and changes in held-out loss, with small cohorts for the 2M model.

| Training copy | Mean patch, text / bus | Text loss, 25K / 2M parameters |
| --- | --- | --- |
| 6 bits | 547 / 126 KB | |
| **5 bits, 2 variants** | 388 KB / not run | 0.0 / 0.2% |
| 4 bits, 4 variants | 275 / 72 KB | 1.0 / 0.7% |
| 4 bits, no dither | | 4.6% / not run |

Exact tensors in bfloat16 save another 29 KB. Predicting from one of four variants costs 1.7%, so stops keep the 8-bit
copy. Two variants and [slices](sliced-updates.md) already use the whole margin of 1%, so the count is a constant.

| Question | Choice | Alternative, not built |
| --- | --- | --- |
| Storage | Stores derive a variant on request. Repair, retention and archives are unchanged. | Two more files: 1.2 GB per depot and day |
| Verification | Two hashes in `ModelHashes`, so that segments, patches and cache paths apply | Hashes of patches, which would freeze a compressor |
| Base of a patch | A trailer names the 8-bit copy. A CRC-32 keeps a damaged base from making honest stores look corrupt. | An index of past variants on each store |
| Variant of a unit | Fixed by its key | By round: a patch between variants costs a bit per weight |

## Results

The scenario's synthetic past copies are unchanged. At 200,000 parameters, a test bounds their mean patch by 33.3 to
34.5 KB between 8-bit copies, and by 22.0 to 23.2 KB between dithered ones. The bus task's patches were already below
the target at 2M (144 KB with Adam), and the text task's estimate of about 360 KB misses it.

## Candidates

Stops need the 8-bit copy, which was at first a patch from the previous candidate, 72 rounds old: 953 KB with the synthetic copies,
or 114 MB a month. It is now a patch from the last dithered copy, expanded to the lower of the two values that each element may have had.
That costs 308 KB at an age of one round, and 453 KB on average. A unit again keeps one last copy. The variant is part of the base's name, so URLs and caches are unchanged.
With very slow training, the old base would be smaller; that was not measured.

In `compact/data-usage`, all 20,000 units fetch the candidate in one round instead of 18. On busy cores that exhausted the budget of anonymous
readers: 17% got whole files, and the mean was 793 KB. With 1,110 units and a period of 60 s, which is five times the default rate, 1.2% did, and the mean was 506 KB.
The month is then 349 MB, or 366 MB with 5% for headers, which misses the target of 350 MB.

## Not measured

- Loss and real patch sizes of the 2M model with a full cohort. `tools/cohort_study` is written for that, but has never
  run on a GPU or for a whole run. On a CPU, one unit's bfloat16 delta had a cosine of 0.99 with that of `torch.optim`
  for bus with Adam, and of only 0.89 for text with SGD.
- Round time. Stores encode up to twice as many distinct patches, and each model costs two more hashes of 2 MB.
