"""The rotated encodings, and the proposal that changes an encoding."""

import numpy as np
import pytest

from fedledger_audit.encodings import hash_unit_in_round
from fedledger_audit.errors import VerificationError
from fedledger_audit.genesis_records import (
    ZERO,
    Config,
    GroupSpec,
    ModelHashes,
    Parameters,
    Schema,
    TensorSpec,
)
from fedledger_audit.merkle import hash_bytes, hash_value
from fedledger_audit.model import Layout, Model, count_elements
from fedledger_audit.proposal_records import ReplaceModel, SetEncoding
from fedledger_audit.validation import check_config, check_encoding_version
from fedledger_audit.versions import hash_schema, set_encoding


def build_config() -> Config:
    tensors = (
        TensorSpec("bias", "F32", (7,), 0, False),
        TensorSpec("mean", "F32", (9,), 1, False),
        TensorSpec("weight", "F32", (50, 90), 0, False),
        TensorSpec("weight2", "F32", (1100,), 2, False),
    )
    groups = (
        GroupSpec("weights", True, "1bit"),
        GroupSpec("statistics", False),
        GroupSpec("output", True, "2bit"),
    )
    *bounds, momentum = np.array([0.3, 70, 0.3, 0.8], np.float32).view(np.uint32).tolist()
    parameters = Parameters(1000, 1, 9, 2, tuple(bounds), momentum, 0, 5, 0, 10, 1, 100, "")
    return Config(parameters, Schema(tensors, groups))


def test_rounds_match_the_hash_that_the_go_test_pins() -> None:
    config = build_config()
    layout = Layout(config.schema)
    zeros = {spec: np.zeros(count_elements(spec), np.float32) for spec in config.schema.tensors}
    model = Model(zeros, {tensor: zeros[tensor] for tensor in layout.momentum_tensors})
    indexes = np.arange(layout.blob_size)
    for round_index in range(20):
        blobs = [
            (indexes * (indexes + 2 * round_index + 29 * unit) // 7).astype("u1").tobytes()
            for unit in range(1 + round_index % 5)
        ]
        total = np.sum([layout.decode_blob(blob) for blob in blobs], axis=0, dtype=np.int32)
        layout.invert_rotations(total, round_index << 30)
        model = layout.compute_next_model(model, total, len(blobs), config.parameters)
    digest = hash_bytes(layout.encode_model(model)[0]).hex()
    assert digest == "c48050d5befca15fde441dd11465ef7c9afaf4773f0dc37d84cd59661b6480d7"


def test_squared_norms_count_every_level() -> None:
    layout = Layout(build_config().schema)
    blob = (b"\x02\x00" + b"\x5a" * 128) * 5 + bytes(258) + (b"\x03\x00" + b"\xe4" * 256) * 2
    norms = layout.compute_squared_norms(layout.decode_blob(blob))
    assert norms == (5 * 1024 * 2**2, 0, 2 * 256 * (9 + 1 + 1 + 9) * 3**2)


def test_encoding_is_no_part_of_the_schema_hash() -> None:
    config = build_config()
    changed = set_encoding(config, SetEncoding("output", ""))
    assert [group.encoding for group in changed.schema.groups] == ["1bit", "", ""]
    int8_schema = set_encoding(changed, SetEncoding("weights", "")).schema
    assert hash_schema(config.schema) == hash_value(int8_schema) != hash_value(config.schema)


@pytest.mark.parametrize(
    ("group", "encoding"), [("statistics", "1bit"), ("weights", "3bit"), ("x", "")]
)
def test_invalid_encoding_is_refused(group: str, encoding: str) -> None:
    with pytest.raises(VerificationError, match="group"):
        check_config(set_encoding(build_config(), SetEncoding(group, encoding)), 7)


def build_sliced_config() -> Config:
    config = set_encoding(build_config(), SetEncoding("weights", "1bit/8"))
    return set_encoding(config, SetEncoding("output", "1bit/2"))


def test_sliced_rounds_match_the_hash_that_the_go_test_pins() -> None:
    config = build_sliced_config()
    layout = Layout(config.schema)
    zeros = {spec: np.zeros(count_elements(spec), np.float32) for spec in config.schema.tensors}
    model = Model(zeros, {tensor: zeros[tensor] for tensor in layout.momentum_tensors})
    indexes = np.arange(layout.blob_size)
    for round_index in range(20):
        base_hash, vectors = hash_bytes(layout.encode_model(model)[0]), []
        for unit in range(1 + round_index % 5):
            blob = (indexes * (indexes + 2 * round_index + 29 * unit) // 7).astype("u1").tobytes()
            slice_byte = hash_unit_in_round(
                base_hash, round_index << 30, bytes([unit]) + bytes(31)
            )[0]
            vectors.append(layout.decode_blob(blob, slice_byte))
        total = np.sum(vectors, axis=0, dtype=np.int32)
        layout.invert_rotations(total, round_index << 30)
        model = layout.compute_next_model(model, total, len(vectors), config.parameters)
    digest = hash_bytes(layout.encode_model(model)[0]).hex()
    assert digest == "87da759216fb971bc67e2286344eeba8451b4baab3f91347f9f27615e0fd8f6e"


def test_slice_has_the_squared_norm_of_its_whole_chunk() -> None:
    layout = Layout(build_sliced_config().schema)
    blob = (b"\x02\x00" + b"\x5a" * 16) * 5 + bytes(258) + (b"\x03\x00" + b"\xe4" * 64) * 2
    norms = layout.compute_squared_norms(layout.decode_blob(blob, 5))
    assert norms == (5 * 1024 * 2**2, 0, 2 * 1024 * 3**2)


def test_sliced_encoding_needs_version_3() -> None:
    config = build_sliced_config()
    replacement = ReplaceModel(config, ModelHashes(ZERO, ZERO, ZERO))
    for value in config.schema, replacement, SetEncoding("weights", "1bit/4"):
        check_encoding_version(value, 3)
        with pytest.raises(VerificationError, match="needs version 3"):
            check_encoding_version(value, 2)
    check_encoding_version(build_config().schema, 2)
