# Tensors that no trainer changes

**Problem.** A trainer set `requires_grad=False` without `--freeze`, and the model's base changed anyway. The update vector concatenates tensors, so a chunk
of 1,024 elements can hold a trained and an untrained one, and the rotation spreads the rounding error over both. In a devnet with a PyTorch model, 8 of 22 untrained tensors changed in four rounds.
A first attempt showed none, because a zero output layer made the neighbors' updates vanish.

| Option | Verdict |
| --- | --- |
| `run_trainer` lists parameters without gradients, and the unit refuses them unless frozen | Misses an optimizer over a subset, and other languages. Stops running networks, and gradual unfreezing. |
| `simulate` and `calibrate` refuse tensors that did not change | A network can be created without them, and the first LoRA factor rightly stays unchanged at first |
| An update names the tensors that it leaves out | Its size would vary, or sums would need a count per tensor |
| **Pad each tensor to whole chunks** | An unchanged tensor has zero chunks, which every encoding holds exactly |

Only the last was built, as the flag `aligned` of a group in protocol version 5. In the same devnet, 0 of 22 tensors changed.

**Cost.** Less than one chunk per tensor. The PyTorch example grows from 1,978 chunks to 1,979, and the model above, with 27 tensors and a million weights,
from 128.7 to 131.7 kB. The worst case, 2,048 tiny tensors, adds 266 kB with `1bit`. The built-in network is not aligned, because its trainer changes every tensor.

Such a tensor is still rounded in the 8-bit copy and open to compromised units. Only `--freeze` prevents that.

## A budget for padding

The worst case above is 43 times the update of such a model, and adapters come close to it: a LoRA factor of rank 4 and width 64 fills a quarter of a chunk.
A group now has `min_aligned_length`. Shorter tensors share chunks with each other, but never with a longer one. The commands choose the smallest
power of two with which padding adds at most an eighth, or 16 chunks.

| Tensors | Chunks without padding | All aligned | With the budget |
| --- | --- | --- | --- |
| 2,007 of 24 elements | 48 | 2,007 | 48 |
| 400 of 512 | 200 | 400 | 200 |
| 10 of 100,000 and 10 of 30 | 977 | 990 | 990, all aligned |
| 300 of 20,000, each followed by 5 of 24 | 5,895 | 7,500 | 6,300 |

An int8 group for the short tensors would keep them exact without padding, but costs 8 to 58 times their bytes, and another bound.
An untrained short tensor in such a model can change again. `run_trainer` now declares tensors without gradients as
[frozen](frozen-bases.md), which was the case that led here.
