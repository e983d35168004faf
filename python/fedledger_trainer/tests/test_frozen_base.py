"""Tests of frozen tensors, frozen bases and examples/crowding_lora.py."""

import json
from datetime import datetime, timedelta
from pathlib import Path

import pytest
import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from torch import nn

from crowding_lora import Forecaster, train_model
from fedledger_trainer import Request, load_model, run_trainer, save_model
from fedledger_trainer.architectures import list_architectures
from fedledger_trainer.declarations import find_frozen_names, find_lookup_names

BASE_NAME = f"frozen-base-{'ab' * 32}.safetensors"


def split_model(model: nn.Module, path: Path, base_path: Path) -> None:
    """Write the two files that a unit has of model."""
    save_model(model, path)
    with safe_open(path, "pt") as file:
        frozen_names = json.loads(file.metadata()["fedledger_frozen"])
    tensors = {name: tensor.clone() for name, tensor in load_file(path).items()}
    save_file({name: tensors.pop(name) for name in frozen_names}, base_path)
    save_file(tensors, path, {"fedledger_frozen_base": "ab" * 32})


def build_adapted_model() -> nn.Sequential:
    return nn.Sequential(nn.Linear(2, 2).requires_grad_(False), nn.Linear(2, 1, bias=False))


def return_zero(model: nn.Module, request: Request) -> int:
    return 0


def test_buffers_follow_the_weights_around_them() -> None:
    encoder = nn.Sequential(nn.Linear(2, 2, bias=False), nn.BatchNorm1d(2, affine=False))
    head = nn.Sequential(nn.Linear(2, 2, bias=False), nn.BatchNorm1d(2, affine=False))
    model = nn.Sequential(encoder, head)
    assert find_frozen_names(model) == set()
    encoder.requires_grad_(False)
    assert find_frozen_names(model) == {f"0.{name}" for name in encoder.state_dict()}
    head[0].register_buffer("codes", torch.zeros(2, dtype=torch.uint8))
    head[0].register_buffer("scales", torch.zeros(2))
    assert {"1.0.codes", "1.0.scales"} <= find_frozen_names(model)
    assert "1.0.weight" not in find_frozen_names(model)


def test_running_statistics_beside_frozen_and_trained_weights_are_trained() -> None:
    model = nn.Sequential(nn.BatchNorm1d(2, affine=False), *build_adapted_model())
    model.register_buffer("input_running_max", torch.zeros(2))
    model.register_buffer("mask", torch.zeros(2))
    assert find_frozen_names(model) == {"mask", "1.weight", "1.bias"}


def test_only_untied_embeddings_are_lookup_tables() -> None:
    model = nn.ModuleDict(
        {
            "features": nn.ModuleDict({"stop": nn.Embedding(9, 2), "day": nn.EmbeddingBag(9, 2)}),
            "embed": nn.Embedding(9, 2),
            "tied": nn.Linear(2, 9, bias=False),
            "final": nn.Linear(2, 4096, bias=False),
        }
    )
    model["tied"].weight = model["embed"].weight
    assert find_lookup_names(model) == {"features.stop.weight", "features.day.weight"}


@pytest.mark.parametrize("name", ["uint8", "bfloat16", "float8_e4m3fn", "float4_e2m1fn_x2"])
def test_base_beside_the_file_is_loaded_exactly(tmp_path: Path, name: str) -> None:
    if not hasattr(torch, name):
        pytest.skip(f"this release of torch lacks {name}")
    original, loaded = build_adapted_model(), build_adapted_model()
    for value, model in enumerate([original, loaded]):
        codes = torch.full((2, 4), value + 7, dtype=torch.uint8)
        model[0].register_buffer("codes", codes.view(getattr(torch, name)))
    split_model(original, tmp_path / "model.safetensors", tmp_path / BASE_NAME)
    assert load_model(loaded, tmp_path / "model.safetensors") == ["1.weight"]
    for key, tensor in loaded.state_dict().items():
        assert tensor.view(torch.uint8).equal(original.state_dict()[key].view(torch.uint8))
    (tmp_path / BASE_NAME).unlink()
    with pytest.raises(FileNotFoundError, match=BASE_NAME):
        load_model(loaded, tmp_path / "model.safetensors")


def test_file_may_lack_all_frozen_parameters_but_not_some(
    request_path: Path, tmp_path: Path
) -> None:
    save_model(build_adapted_model(), tmp_path / "base.safetensors", ["1.weight"])
    run_trainer(build_adapted_model(), return_zero, [])
    assert list(load_file(tmp_path / "trained.safetensors")) == ["1.weight"]
    adapter = nn.ModuleDict({"1": nn.Linear(2, 1, bias=False)})
    assert list_architectures([adapter])[0] in list_architectures([build_adapted_model()])
    save_model(build_adapted_model(), tmp_path / "base.safetensors", ["0.bias", "1.weight"])
    with pytest.raises(RuntimeError, match=r"missing tensors \['0.weight'\]"):
        run_trainer(build_adapted_model(), return_zero, [])


def test_example_learns_and_returns_only_its_adapters(request_path: Path, tmp_path: Path) -> None:
    torch.manual_seed(0)
    hours = [datetime(2026, 1, 5) + timedelta(hours=index) for index in range(200)]
    rows = [f"{hour},{4 - abs(hour.hour - 12) / 4}\n" for hour in hours]
    (tmp_path / "log-counts.csv").write_text("timestamp,log_count\n" + "".join(rows))
    model_path, base_path = tmp_path / "base.safetensors", tmp_path / "other-name.safetensors"
    split_model(Forecaster(64, 2), model_path, base_path)
    fields = {"version": 3, "frozen_base_path": str(base_path), "config": '{"learning_rate": 3e-3}'}
    request_path.write_text(json.dumps(json.loads(request_path.read_text()) | fields))
    losses = []
    for _ in range(8):
        run_trainer(Forecaster(64, 2), train_model, [])
        losses.append(json.loads((tmp_path / "result.json").read_text())["loss"])
        (tmp_path / "trained.safetensors").replace(model_path)
    assert losses[-1] < losses[0] / 4
    trained = load_file(model_path)
    assert all("lora" in name or name.startswith("head.") for name in trained)
    assert trained["blocks.0.value.lora_b.weight"].any()
