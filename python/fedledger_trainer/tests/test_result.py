"""Tests of the metrics and example counts that a training function returns."""

import json
import math
from pathlib import Path

import numpy as np
import pytest
import torch
from torch import nn

from fedledger_trainer import Result, run_trainer, save_model
from fedledger_trainer.result import TrainerOutput


def run_training(directory: Path, output: TrainerOutput) -> object:
    save_model(nn.Linear(2, 1), directory / "base.safetensors")
    run_trainer(nn.Linear(2, 1), lambda model, request: output, [])
    result = json.loads((directory / "result.json").read_text(), parse_constant=pytest.fail)
    del result["architectures"]
    return result


@pytest.mark.parametrize(
    "output",
    [
        Result(0.5, 12, {"accuracy": 0.75}),
        Result(torch.tensor(0.5), np.int64(12), {"accuracy": np.float32(0.75)}),
        {"loss": 0.5, "example_count": 12, "accuracy": torch.tensor([0.75])},
        {"loss": 0.5, "example_count": 12, "metrics": {"accuracy": 0.75}},
    ],
)
def test_result_and_dictionary_are_equivalent(request_path: Path, output: TrainerOutput) -> None:
    expected = {"loss": 0.5, "example_count": 12, "metrics": {"accuracy": 0.75}}
    assert run_training(request_path.parent, output) == expected


@pytest.mark.parametrize(
    "value", [math.nan, math.inf, "0.5", b"1", None, [1], torch.zeros(2), 10**400]
)
def test_invalid_value_costs_no_update(request_path: Path, value: object) -> None:
    output = {"loss": 0.5, "invalid": value, "valid": True}
    expected = {"loss": 0.5, "metrics": {"invalid": None, "valid": 1}}
    assert run_training(request_path.parent, output) == expected
    assert (request_path.parent / "trained.safetensors").exists()
