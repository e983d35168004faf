# K164: `load_model` failed for most sparse layouts

**Found by** a model tester of the trainers, by reading; the test below reproduced it.

**Symptom.** Block layouts, hybrid tensors and MKL-DNN tensors never loaded. Compressed rows or columns loaded only if the file had as many nonzero elements as the model.

**Cause.** The conversion from the dense tensor named only the layout, and PyTorch copies compressed tensors only between equal numbers of elements.

**Fix.** The conversion takes the block size and the dense dimensions from the model's tensor, which is resized first.

**Test.** `test_each_sparse_layout_loads_another_pattern`. No cost.
