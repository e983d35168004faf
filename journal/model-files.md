# Models as frameworks export them

Ordinary PyTorch and Keras models were refused or trained wrongly. The options were compared by reasoning; only the chosen ones were built.

## Masks with infinities

| Option | Verdict |
| --- | --- |
| Replace infinity with the largest float | Changes the model: a fully masked row and `isinf` behave differently. |
| Decode the unused value -128 of a block as -Inf | Keeps one byte per element, but cannot hold both signs, and rounds the finite biases of an ALiBi mask. |
| Store every frozen tensor exactly | Four times the download of a frozen backbone. |
| A schema flag, `verbatim`, set only where it is needed | Chosen. It also covers empty tensors, and costs each auditor a few lines. A large mask costs four bytes per element. |

## Narrow dtypes

A bfloat16 trainer rounds the base model when it loads it, so with a learning rate of 0 it submitted the rounding error as its update. The unit now adds that error back, using the dtype in the trained file. A correction in the PyTorch adapter would have missed every other trainer.

## Tied weights

Two names for one matrix were sent twice, rounded independently, and drifted apart. Aliases in the schema would keep `load_state_dict` working, but a file does not say which tensors are tied, and equal values do not prove it: all zero biases are equal. The adapter sees shared storage, so it writes one name. For a running network it writes the names of the base model.
