# K14: `run_trainer` failed for a sparse buffer

**Found by** a model tester of the clients.

**Symptom.** `RuntimeError: nbytes is not defined for sparse tensors`.

**Cause.** safetensors has only dense tensors, and the adapter did not convert.

**Fix.** A sparse tensor is saved densely, and loaded in its own layout.

**Test.** `test_sparse_buffer_is_saved_densely_and_stays_sparse`.

**Cost.** The model file holds the zeros.
