# Models as frameworks export them

Ordinary PyTorch and Keras models were refused or trained wrongly. The options were compared by reasoning; only the chosen ones were built.

## Masks with infinities

| Option | Verdict |
| --- | --- |
| Replace infinity with the largest float | Changes the model: a fully masked row and `isinf` behave differently. |
| Decode the unused value -128 of a block as -Inf | Keeps one byte per element, but cannot hold both signs, and rounds the finite biases of an ALiBi mask. |
| Store every frozen tensor exactly | Four times the download of a frozen backbone. |
| A schema flag, `verbatim`, set only where it is needed | Chosen. It also covers empty tensors, and costs each auditor a few lines. A large mask costs four bytes per element. |

## Finite frozen tensors

Setting `verbatim` only for infinities was wrong: a block's scale follows its largest element, so the biases
`[-1.5, -1, -0.5, 0]` beside a finite -10000 arrived as zeros. The objection to exact frozen tensors, four times
the download, predates patches, in which an unchanged segment of 32 KiB costs about 50 bytes.

| Option | Verdict |
| --- | --- |
| A fourth model file with the frozen tensors | Once per unit even without patches, but staging, retention, repair, archives and both auditors gain a file, and it needs version 3. |
| **Every frozen tensor that the copy would round is `verbatim`** | Chosen. Valid since version 2, so released units get it too. A unit without a usable base of a patch downloads the tensors again. |

The schema of a running network cannot change without a replacement, which discards the momentum.

| Option for such a schema | Verdict |
| --- | --- |
| Set the flag at the upgrade to version 3 | The copy's size and hash change, and the chain cannot compute them. |
| Refuse to train | An upgrade of the units would stop the network. |
| Always download the model file | It has no patches: 8 MB in each sampled round at full size. |
| **Take the tensors from the model file once** | Chosen. The unit's file is named by their rounded values and the last replacement, since nothing on the ledger hashes them alone. A rollback between two models whose frozen tensors differ only below the rounding would keep the wrong ones. |

## Narrow dtypes

A bfloat16 trainer rounds the base model when it loads it, so with a learning rate of 0 it submitted the rounding error as its update. The unit now adds that error back, using the dtype in the trained file. A correction in the PyTorch adapter would have missed every other trainer.

## Tied weights

Two names for one matrix were sent twice, rounded independently, and drifted apart. Aliases in the schema would keep `load_state_dict` working, but a file does not say which tensors are tied, and equal values do not prove it: all zero biases are equal. The adapter sees shared storage, so it writes one name. For a running network it writes the names of the base model.
