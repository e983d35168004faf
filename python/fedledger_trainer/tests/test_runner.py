"""Tests of the trainer contract."""

import json
import os
import time
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import ANY

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import nn

from fedledger_trainer import Request, run_trainer, save_model
from fedledger_trainer.request import read_request


def report_no_data(model: nn.Module, request: Request) -> None:
    return None


def test_training_starts_from_base_model(request_path: Path, tmp_path: Path) -> None:
    save_file({"weight": torch.tensor([[1.0, 2.0]])}, tmp_path / "base.safetensors")

    def add_round_number(model: nn.Linear, request: Request) -> torch.Tensor:
        model.weight.data += request.round_number
        return torch.tensor(0.25)

    run_trainer(nn.Linear(2, 1, bias=False), add_round_number, [])
    assert load_file(tmp_path / "trained.safetensors")["weight"].tolist() == [[8.0, 9.0]]
    assert json.loads((tmp_path / "result.json").read_text()) == {
        "loss": 0.25,
        "architectures": ANY,
    }


def test_none_reports_no_data(request_path: Path, tmp_path: Path) -> None:
    run_trainer(
        nn.Linear(2, 1), report_no_data, ["--initial-model", str(tmp_path / "base.safetensors")]
    )
    run_trainer(nn.Linear(2, 1), report_no_data, [])
    assert json.loads((tmp_path / "result.json").read_text()) == {
        "no_data": True,
        "architectures": ANY,
    }
    assert not (tmp_path / "trained.safetensors").exists()


def test_different_architecture_is_refused(request_path: Path, tmp_path: Path) -> None:
    save_model(nn.Linear(3, 1), tmp_path / "base.safetensors")
    with pytest.raises(RuntimeError, match="size mismatch for weight"):
        run_trainer(nn.Linear(2, 1), report_no_data, [])
    assert not (tmp_path / "result.json").exists()


def test_missing_request_is_a_usage_error(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.delenv("FEDLEDGER_REQUEST", raising=False)
    with pytest.raises(SystemExit, match="2"):
        run_trainer(nn.Linear(2, 1), report_no_data, [])
    assert "FEDLEDGER_REQUEST is not set" in capsys.readouterr().err


def test_unknown_version_is_refused(request_path: Path) -> None:
    request_path.write_text('{"version": 4}')
    with pytest.raises(ValueError, match="format version 4"):
        read_request(request_path)


def test_seconds_left_excludes_startup_time(request_path: Path) -> None:
    written_time = time.time() - 100
    os.utime(request_path, (written_time, written_time))
    assert 400 < read_request(request_path).get_seconds_left() <= 500.1


def test_config_is_a_json_object(request_path: Path) -> None:
    request = read_request(request_path)
    assert request.parse_config() == {"step_count": 5}
    assert replace(request, config="").parse_config() == {}
    with pytest.raises(ValueError, match="expected an object"):
        replace(request, config="[1]").parse_config()


@pytest.mark.parametrize(
    ("task", "result", "expected_message"),
    [
        ("train", {"error": 0.5}, 'train_model is a dictionary without the key "loss"'),
        ("train", {"loss": [0.5]}, "train_model has the type list, expected one number"),
        ("train", torch.zeros(3), r"train_model has the type Tensor with the shape \[3\]"),
        ("evaluate", (0.5, 0.9), "evaluate_model has the type tuple, expected one number"),
        ("predict", {0: 1.5}, "predict_counts has the type dict, expected a sequence"),
        ("predict", 1.5, "predict_counts has the type float, expected a sequence"),
        ("predict", [[1.5, 2.5]], "element from predict_counts has the type list"),
    ],
)
def test_result_of_a_wrong_type_names_the_function(
    request_path: Path, tmp_path: Path, task: str, result: object, expected_message: str
) -> None:
    request_path.write_text(json.dumps(json.loads(request_path.read_text()) | {"task": task}))
    save_model(nn.Linear(2, 1), tmp_path / "base.safetensors")

    def get_result(model: nn.Module, request: Request) -> Any:  # noqa: ANN401
        return result

    with pytest.raises(TypeError, match=expected_message):
        run_trainer(
            nn.Linear(2, 1), get_result, [], evaluate_model=get_result, predict_counts=get_result
        )
    assert not (tmp_path / "result.json").exists()
