"""Tests of examples/crowding_mlp.py."""

import json
from datetime import datetime, timedelta
from pathlib import Path
from unittest.mock import ANY

import torch
from safetensors.torch import load_file

from crowding_mlp import build_model, train_model
from fedledger_trainer import run_trainer, save_model


def test_model_has_two_million_parameters() -> None:
    parameter_count = sum(parameter.numel() for parameter in build_model().parameters())
    assert 2_000_000 <= parameter_count < 2_050_000


def test_missing_file_is_no_data(request_path: Path, tmp_path: Path) -> None:
    save_model(build_model(), tmp_path / "base.safetensors")
    run_trainer(build_model(), train_model, [])
    assert json.loads((tmp_path / "result.json").read_text()) == {
        "no_data": True,
        "architectures": ANY,
    }


def test_loss_falls_and_counters_advance(request_path: Path, tmp_path: Path) -> None:
    torch.manual_seed(0)
    hours = [datetime(2026, 1, 5) + timedelta(hours=index) for index in range(200)]
    # The stop has no service, and no readings, at night.
    rows = [f"{hour},{'' if hour.hour < 5 else 4 - abs(hour.hour - 12) / 4}\n" for hour in hours]
    (tmp_path / "log-counts.csv").write_text("timestamp,log_count\n" + "".join(rows))
    base_path = tmp_path / "base.safetensors"
    save_model(build_model(), base_path)
    losses = []
    for _ in range(8):
        run_trainer(build_model(), train_model, [])
        losses.append(json.loads((tmp_path / "result.json").read_text())["loss"])
        (tmp_path / "trained.safetensors").replace(base_path)
    assert losses[-1] < losses[0] / 4
    assert load_file(base_path)["1.num_batches_tracked"].item() == 8 * 5
