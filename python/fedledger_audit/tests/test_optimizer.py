"""The server optimizers and the weights."""

from dataclasses import replace

import numpy as np
import pytest

from fedledger_audit.aggregation_rules import compute_bound_reduction
from fedledger_audit.encodings import hash_unit_in_round
from fedledger_audit.errors import VerificationError
from fedledger_audit.genesis_records import (
    Config,
    GroupSpec,
    Parameters,
    Schema,
    ServerOptimizer,
    TensorSpec,
)
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.model import Layout, Model, count_elements
from fedledger_audit.optimizer import compute_weight
from fedledger_audit.validation import check_config, check_encoding_version
from fedledger_audit.versions import upgrade_config

TENSORS = (
    TensorSpec("bias", "F32", (7,), 0, False),
    TensorSpec("mean", "F32", (9,), 1, False),
    TensorSpec("weight", "F32", (50, 90), 0, False),
)
SCHEMA = Schema(TENSORS, (GroupSpec("weights", True), GroupSpec("statistics", False)))


def build_config(name: str, rate: float, epsilon: float, max_example_count: int = 100) -> Config:
    floats = np.array([0.3, 70, 0.8, rate, epsilon], np.float32)
    *bounds, momentum, rate_bits, epsilon_bits = floats.view(np.uint32).tolist()
    parameters = replace(
        Parameters(1000, 1, 2000, 2, tuple(bounds), momentum, 0, 5, 0, 10, 1, 100, ""),
        server_optimizer=ServerOptimizer(name, rate_bits, epsilon_bits),
        max_example_count=max_example_count,
    )
    return upgrade_config(Config(parameters, SCHEMA))


def test_rounds_match_the_hash_that_the_go_test_pins() -> None:
    layout = Layout(SCHEMA)
    zeros = {tensor: np.zeros(count_elements(tensor), np.float32) for tensor in TENSORS}
    model = Model(zeros, {tensor: zeros[tensor] for tensor in layout.momentum_tensors})
    files, reduction, hashes = layout.encode_model(model), 0, b""
    indexes = np.arange(layout.group_elements[-1].stop)
    for name, rate, epsilon, round_count, multiplier in (
        ("adam", 0, 0, 30, 9),
        ("yogi", 0.02, 0, 30, 13),
        ("yogi", 0, 0, 300, 0),
        ("", 0.7, 0, 10, 5),
        ("adam", 16, 2**-40, 5, 1),
        ("adam", 0.001, 2**-40, 5, 13),
        ("", 0, 0, 1, 1),
        ("adam", 0, 2**-40, 1400, 0),
    ):
        config = build_config(name, rate, epsilon)
        for round_index in range(round_count):
            counts = (7 * round_index, 3, 250, 61)[: 1 + round_index % 4 * min(multiplier, 1)]
            total, total_weight, norms = np.zeros(len(indexes), np.int32), 0, []
            for unit, count in enumerate(counts):
                levels = (indexes * (2 * round_index + 1) + 29 * unit).astype(np.int8)
                steps = multiplier * levels.astype(np.int32)
                digest = hash_unit_in_round(hash_bytes(files[0]), 1, bytes([unit]) + bytes(31))
                weight = compute_weight(config.parameters, count, digest)
                total, total_weight = total + weight * steps, total_weight + weight
                norms.append(layout.compute_squared_norms(steps))
            model = layout.compute_next_model(
                model, total, total_weight, config.parameters, reduction
            )
            reduction = compute_bound_reduction(config, reduction, norms)
            files = layout.encode_model(model)
        hashes += hash_bytes(files[0]) + hash_bytes(files[2])
    assert (
        hash_bytes(hashes).hex()
        == "7fab4a1ee7c04dec9315a1eed222175366949a84371d7573a30c66d9405bc757"
    )
    negative_state = files[2][:-4] + np.float32(-1).tobytes()
    with pytest.raises(VerificationError, match="negative second moment"):
        layout.decode_model(files[0], negative_state, has_second_moments=True)


@pytest.mark.parametrize(
    "arguments",
    [("sgd", 0, 0), ("", 0, 1), ("adam", 17, 0), ("adam", -0.0, 0), ("yogi", 0, float("nan"))],
)
def test_invalid_optimizer_is_refused(arguments: tuple[str, float, float]) -> None:
    check_config(build_config("yogi", 16, 2**-40), 7)
    with pytest.raises(VerificationError):
        check_config(build_config(*arguments), 7)


@pytest.mark.parametrize("arguments", [("adam", 0, 0, 0), ("", 1, 0, 0), ("", 0, 0, 1)])
def test_optimizers_and_weights_need_version_5(arguments: tuple[str, float, float, int]) -> None:
    check_encoding_version(build_config("", 0, 0, 0), 4)
    with pytest.raises(VerificationError, match="version 5"):
        check_encoding_version(build_config(*arguments), 4)
