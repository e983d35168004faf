"""The adaptive bound and the limit per coordinate."""

from dataclasses import replace

import numpy as np
import pytest

from fedledger_audit.aggregation_rules import compute_bound_reduction
from fedledger_audit.errors import VerificationError
from fedledger_audit.genesis_records import Config, GroupSpec, Parameters, Schema, TensorSpec
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.model import Layout, Model, count_elements
from fedledger_audit.validation import check_encoding_version, check_schema
from fedledger_audit.versions import upgrade_config


def test_rounds_match_the_values_that_the_go_test_pins() -> None:
    tensors = (
        TensorSpec("bias", "F32", (7,), 0, False),
        TensorSpec("mean", "F32", (9,), 1, False),
        TensorSpec("weight", "F32", (50, 90), 0, False),
    )
    schema = Schema(tensors, (GroupSpec("weights", True), GroupSpec("statistics", False)))
    *bounds, momentum = np.array([0.3, 70, 0.8], np.float32).view(np.uint32).tolist()
    parameters = Parameters(1000, 1, 9, 2, tuple(bounds), momentum, 0, 5, 0, 10, 1, 100, "")
    config, layout = upgrade_config(Config(parameters, schema)), Layout(schema)
    zeros = {tensor: np.zeros(count_elements(tensor), np.float32) for tensor in tensors}
    model = Model(zeros, {tensor: zeros[tensor] for tensor in layout.momentum_tensors})
    reduction = 0
    for round_number in range(60):
        vectors = []
        for unit in range(1 + round_number % 5):
            blob = (np.arange(layout.blob_size) * (2 * round_number + 1) + 29 * unit).astype("u1")
            blob.view("<u2")[::129] = min(13, 4 + 3 * ((round_number + unit) % 12))
            vectors.append(layout.decode_blob(blob.tobytes()))
        total = np.sum(vectors, axis=0, dtype=np.int32)
        model = layout.compute_next_model(model, total, len(vectors), config.parameters, reduction)
        norms = [layout.compute_squared_norms(vector) for vector in vectors]
        reduction = compute_bound_reduction(config, reduction, norms)
    digest = hash_bytes(layout.encode_model(model)[0]).hex()
    assert digest == "faf82ad42cb5aa849c2fbf36a9363d8129ce26ae4a298441c2b0fcfd5809083a"
    assert reduction == 34780


MATRIX, WEIGHTS = TensorSpec("a", "F32", (1 << 13, 1 << 13), 0, False), GroupSpec("weights", True)


@pytest.mark.parametrize(
    ("tensors", "group"),
    [
        ((MATRIX,), replace(WEIGHTS, aligned=True)),
        ((replace(MATRIX, lookup_table=True),), WEIGHTS),
        ((MATRIX, TensorSpec("b", "F32", (), 0, False)), WEIGHTS),
        ((MATRIX, TensorSpec("b", "F32", (0, 1 << 27), -1, False, verbatim=True)), WEIGHTS),
        ((replace(MATRIX, shape=(1 << 28,)),), WEIGHTS),
    ],
)
def test_schema_needs_version_5(tensors: tuple[TensorSpec, ...], group: GroupSpec) -> None:
    parameters = Parameters(1000, 1, 9, 2, (), 0, 0, 5, 0, 10, 1, 100, "")
    check_encoding_version(Config(parameters, Schema((MATRIX,), (WEIGHTS,))), 4)
    config = Config(parameters, Schema(tensors, (group,)))
    check_schema(config.schema)
    check_encoding_version(config, 5)
    with pytest.raises(VerificationError, match="needs version 5"):
        check_encoding_version(config, 4)


@pytest.mark.parametrize(
    "tensor",
    [
        TensorSpec("b", "F32", (2,), 0, False, lookup_table=True),
        TensorSpec("b", "F32", (2, 2), -1, False, lookup_table=True),
        TensorSpec("b", "F32", ((3 << 26) + 1,), 0, False),
        TensorSpec("b", "I64", ((3 << 25) + 1,), -1, False),
    ],
)
def test_invalid_tensor_is_refused(tensor: TensorSpec) -> None:
    with pytest.raises(VerificationError):
        check_schema(Schema((MATRIX, tensor), (WEIGHTS,)))
