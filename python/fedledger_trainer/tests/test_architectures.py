"""Tests of a trainer with several architectures."""

import json
from pathlib import Path

import pytest
from torch import nn

from fedledger_trainer import Request, run_trainer, save_model
from fedledger_trainer.architectures import list_architectures


def count_parameters(model: nn.Module, request: Request) -> int:
    return sum(parameter.numel() for parameter in model.parameters())


def test_base_model_selects_the_architecture(request_path: Path, tmp_path: Path) -> None:
    models: list[nn.Module] = [nn.GRU(1, 2), nn.Linear(2, 1), nn.Linear(3, 1)]
    for model, expected in zip(models, [30, 3, 4], strict=True):
        save_model(model, tmp_path / "base.safetensors")
        run_trainer(models, count_parameters, [])
        result = json.loads((tmp_path / "result.json").read_text())
        assert result == {"loss": expected, "architectures": list_architectures(models)}
    save_model(nn.Linear(4, 1), tmp_path / "base.safetensors")
    with pytest.raises(RuntimeError, match="pass a list of the new and the old one"):
        run_trainer(models, count_parameters, [])


def test_identifier_is_that_of_the_protocol() -> None:
    assert list_architectures([nn.BatchNorm1d(2, affine=False), nn.Linear(3, 2)]) == [
        "ededefa2b0762de0",
        "757c7dd909548ce8",
    ]


def test_tied_weights_have_two_identifiers() -> None:
    layer = nn.Linear(2, 2)
    untied = list_architectures([nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2))])
    single = list_architectures([nn.Sequential(layer)])
    assert list_architectures([nn.Sequential(layer, layer)]) == single + untied


def test_models_with_equal_tensors_are_refused() -> None:
    with pytest.raises(ValueError, match="model 1 has the tensor names and shapes"):
        list_architectures([nn.Linear(2, 1), nn.Linear(2, 1)])
