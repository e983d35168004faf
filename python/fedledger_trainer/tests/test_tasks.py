"""Tests of evaluation and prediction."""

import json
import math
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any
from unittest.mock import ANY

import pytest
import torch
from torch import nn

import crowding_mlp
from fedledger_trainer import is_held_out, run_trainer, save_model

HOURS = [datetime(2026, 1, 5) + timedelta(hours=index) for index in range(5 * 168)]
TASKS = ["evaluate", "predict"]


def run_task(request_path: Path, task: str, bias: float) -> dict[str, Any]:
    """Run the example with a model that adds bias to the baseline, on 200 counts of 9."""
    fields = json.loads(request_path.read_text()) | {"version": 2, "task": task, "horizon_hours": 3}
    request_path.write_text(json.dumps(fields))
    rows = "".join(f"{hour},{math.log1p(9)}\n" for hour in HOURS[:200])
    Path(fields["log_counts_path"]).write_text("timestamp,log_count\n" + rows)
    model = nn.Sequential(nn.Linear(crowding_mlp.FEATURE_COUNT, 1), nn.Dropout())
    model.load_state_dict(
        {"0.weight": torch.zeros(1, crowding_mlp.FEATURE_COUNT), "0.bias": torch.tensor([bias])}
    )
    save_model(model, Path(fields["base_model_path"]))
    run_trainer(
        model,
        crowding_mlp.train_model,
        [],
        evaluate_model=crowding_mlp.evaluate_model,
        predict_counts=crowding_mlp.predict_counts,
    )
    return dict(json.loads(Path(fields["result_path"]).read_text()))


def test_training_declares_tasks(request_path: Path) -> None:
    assert run_task(request_path, "train", 0.5)["tasks"] == TASKS


def test_evaluation_runs_without_dropout(request_path: Path) -> None:
    expected = {"held_out_loss": pytest.approx(0.25), "tasks": TASKS, "architectures": ANY}
    assert run_task(request_path, "evaluate", 0.5) == expected


def test_infinite_loss_is_reported_as_diverged(request_path: Path) -> None:
    assert run_task(request_path, "evaluate", 1e30) == {
        "diverged": True,
        "tasks": TASKS,
        "architectures": ANY,
    }


def test_prediction_covers_rows_and_horizon(request_path: Path) -> None:
    predictions = run_task(request_path, "predict", math.log(2))["predictions"]
    assert predictions[:48] == [None] * 48
    assert predictions[48:202] == pytest.approx([19] * 153 + [20 * 2 ** (1 / 48) - 1])
    assert len(predictions) == 203


def test_task_without_function_is_a_usage_error(
    request_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    run_task(request_path, "evaluate", 0)
    model = nn.Sequential(nn.Linear(crowding_mlp.FEATURE_COUNT, 1))
    with pytest.raises(SystemExit, match="2"):
        run_trainer(model, crowding_mlp.train_model, [])
    assert "task is evaluate, but run_trainer received no function" in capsys.readouterr().err


def test_held_out_hours_cover_the_week_once_in_five_weeks() -> None:
    times = [(hour.weekday(), hour.hour) for hour in HOURS if is_held_out(hour)]
    assert len(times) == len(set(times)) == 168
