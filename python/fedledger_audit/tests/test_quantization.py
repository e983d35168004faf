"""The stable scales of the 8-bit copy."""

import struct

import numpy as np
import pytest

from fedledger_audit.genesis_records import GroupSpec, Schema, TensorSpec
from fedledger_audit.model import Layout, Model
from fedledger_audit.quantization import quantize_tensor

MAX_FLOAT = float(np.finfo(np.float32).max)


@pytest.mark.parametrize(
    ("weight", "max_value", "base_scale", "expected_scale", "expected_value"),
    [
        (31, 31, 0, 1, 31),
        (31.001, 31, 1, 2, 16),
        (-21.71, 31, 2, 2, -11),
        (-21.69, 31, 2, 1, -22),
        (30.5, 31, 4, 1, 30),
        (88.91, 127, 2, 2, 44),
        (0, 31, 1, 2**-126, 0),
        (-MAX_FLOAT, 31, 0, 2**123, -31),
        (MAX_FLOAT, 127, 0, 2**121, 127),
    ],
)
def test_stable_block_has_the_specified_scale_and_value(
    weight: float, max_value: int, base_scale: float, expected_scale: float, expected_value: int
) -> None:
    base_block = struct.pack("<fb", base_scale, 0)
    block = quantize_tensor(np.array([weight], np.float32), max_value, base_block)
    assert struct.unpack("<fb", block) == (expected_scale, expected_value)


@pytest.mark.parametrize("encoding", ["", "1bit", "2bit"])
def test_copy_of_another_encoding_is_a_valid_base(encoding: str) -> None:
    tensor = TensorSpec("w", "F32", (1100,), 0, False)
    model = Model({tensor: np.linspace(-1, 1, 1100, dtype=np.float32)}, {})
    copy_file = Layout(Schema((tensor,), (GroupSpec("w", True, encoding),))).encode_model(model)[1]
    layout = Layout(Schema((tensor,), (GroupSpec("w", True, "1bit"),)))
    assert layout.is_copy_derived(model, copy_file)
    assert not layout.is_copy_derived(model, copy_file[:-1] + b"\0")
    assert not layout.is_copy_derived(model, copy_file + b"\0")
