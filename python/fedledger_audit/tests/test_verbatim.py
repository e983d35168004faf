"""Frozen tensors that are empty or hold infinities."""

from dataclasses import replace

import numpy as np
import pytest

from fedledger_audit.errors import VerificationError
from fedledger_audit.genesis_records import GroupSpec, Schema, TensorSpec
from fedledger_audit.model import Layout, Model
from fedledger_audit.validation import check_schema


def test_verbatim_tensors_are_copied_exactly() -> None:
    empty = TensorSpec("empty", "F32", (0, 3), -1, False, verbatim=True)
    mask = TensorSpec("mask", "F32", (2000,), -1, False, verbatim=True)
    weight = TensorSpec("weight", "F32", (1,), 0, False)
    schema = Schema((empty, mask, weight), (GroupSpec("weights", True),))
    check_schema(schema)
    zero, elements = np.zeros(1, np.float32), np.array([0.1, -np.inf] * 1000, np.float32)
    model, layout = (
        Model({empty: zero[:0], mask: elements, weight: zero}, {weight: zero}),
        Layout(schema),
    )
    model_file, copy_file, optimizer_file = layout.encode_model(model)
    assert elements.tobytes() in copy_file
    assert np.array_equal(layout.decode_model(model_file, optimizer_file).weights[mask], elements)
    with pytest.raises(VerificationError, match="not frozen"):
        check_schema(replace(schema, tensors=(replace(mask, group=0),)))
