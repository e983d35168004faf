"""Predicts a stop's next hourly count with a BatchNorm network of 2.0 million parameters.

The unit reads the sensor file, and passes a cleaned series with one row per hour.
trainer_config may set optimizer ("sgd" or "adam"), learning_rate and step_count.
With --width 90, it has 20,000 parameters.
"""

import argparse
import csv
import math
from datetime import datetime, timedelta
from pathlib import Path

import torch
from torch import nn

from fedledger_trainer import Request, Result, is_held_out, run_trainer
from fedledger_trainer.arguments import StoreOnce

LAG_HOURS = 48
FEATURE_COUNT = LAG_HOURS + 3
BATCH_SIZE = 64
MIN_HELD_OUT_COUNT = 20
MAX_HELD_OUT_COUNT = 134
"""The held-out hours of four weeks."""
MAX_LOG_COUNT = 14.0
OPTIMIZERS = {"sgd": (torch.optim.SGD, 1e-3), "adam": (torch.optim.Adam, 2e-5)}
"""The class and the default learning_rate of each optimizer."""
SAVE_SECONDS = 1.0
"""The time that training leaves for writing the model."""


def build_model(width: int = 1024) -> nn.Sequential:
    """Return the untrained network."""
    model, last_width = nn.Sequential(), width * 7 // 8
    for input_count, output_count in [(FEATURE_COUNT, width), (width, width), (width, last_width)]:
        model.append(nn.Linear(input_count, output_count, bias=False))
        model.append(nn.BatchNorm1d(output_count))
        model.append(nn.ReLU())
    return model.append(nn.Linear(last_width, 1))


def read_series(path: Path | None) -> tuple[list[datetime], list[float]]:
    """Return the hour and log(1 + count) of each row. A gap is NaN."""
    if path is None or not path.exists():
        return [], []
    with path.open(encoding="utf-8", newline="") as file:
        rows = list(csv.DictReader(file))
    hours = [datetime.fromisoformat(row["timestamp"]) for row in rows]
    return hours, [float(row["log_count"] or "nan") for row in rows]


def build_input(hour: datetime, history: list[float]) -> tuple[list[float], float] | None:
    """Return the features of hour and their baseline, or None if history is too short or empty.

    Values are relative to the baseline, so busy and quiet stops have one scale. A gap is zero.
    """
    readings = [lag for lag in history if not math.isnan(lag)]
    if len(history) < LAG_HOURS or not readings:
        return None
    baseline = sum(readings) / len(readings)
    lags = [0.0 if math.isnan(lag) else lag - baseline for lag in reversed(history)]
    angle = 2 * math.pi * hour.hour / 24
    calendar = [math.sin(angle), math.cos(angle), float(hour.weekday() >= 5)]
    return lags + calendar, baseline


def read_examples(path: Path | None, *, held_out: bool) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the features and targets of the held-out hours, or of the others."""
    hours, log_counts = read_series(path)
    features, targets = [], []
    for index in range(LAG_HOURS, len(hours)):
        built = build_input(hours[index], log_counts[index - LAG_HOURS : index])
        if built and is_held_out(hours[index]) == held_out and not math.isnan(log_counts[index]):
            features.append(built[0])
            targets.append([log_counts[index] - built[1]])
    return torch.tensor(features), torch.tensor(targets)


def evaluate_model(model: nn.Module, request: Request) -> float | None:
    """Return the loss on the recent held-out hours."""
    features, targets = read_examples(request.log_counts_path, held_out=True)
    if len(targets) < MIN_HELD_OUT_COUNT:
        return None
    recent = slice(-MAX_HELD_OUT_COUNT, None)
    return nn.functional.mse_loss(model(features[recent]), targets[recent]).item()


def predict_log_counts(
    model: nn.Module, hours: list[datetime], log_counts: list[float], first_index: int
) -> list[float]:
    """Predict the hours from first_index in one batch. An hour without inputs gets NaN."""
    inputs = [
        build_input(hours[index], log_counts[max(0, index - LAG_HOURS) : index])
        or ([0.0] * FEATURE_COUNT, math.nan)
        for index in range(first_index, len(hours))
    ]
    features, baselines = (torch.tensor(column) for column in zip(*inputs, strict=True))
    return list((model(features).flatten() + baselines).clamp(0, MAX_LOG_COUNT).tolist())


def predict_counts(model: nn.Module, request: Request) -> list[float] | None:
    """Predict each row from the earlier ones, and the horizon also from earlier predictions."""
    hours, log_counts = read_series(request.log_counts_path)
    if not hours:
        return None
    predictions = predict_log_counts(model, hours, log_counts, 0)
    for _ in range(request.horizon_hours):
        hours.append(hours[-1] + timedelta(hours=1))
        predictions += predict_log_counts(model, hours, log_counts, len(log_counts))
        log_counts.append(predictions[-1])
    return [math.expm1(log_count) for log_count in predictions]


def train_model(model: nn.Module, request: Request) -> Result | None:
    """Train model and return the errors that it had before, with its running statistics."""
    features, targets = read_examples(request.log_counts_path, held_out=False)
    if len(targets) < BATCH_SIZE:
        return None
    with torch.no_grad():
        residuals = model.eval()(features) - targets
    metrics = {"within_25_percent": (residuals.abs() < math.log(1.25)).float().mean()}
    declared_metrics = {name: metrics[name] for name in metrics.keys() & set(request.metric_names)}

    options = request.parse_config()
    optimizer_class, default_rate = OPTIMIZERS[options.get("optimizer", "sgd")]
    learning_rate = options.get("learning_rate", default_rate)
    optimizer = optimizer_class(model.train().parameters(), lr=learning_rate)
    for _ in range(options.get("step_count", 10)):
        batch = torch.randint(len(targets), (BATCH_SIZE,))
        optimizer.zero_grad()
        nn.functional.smooth_l1_loss(model(features[batch]), targets[batch]).backward()
        optimizer.step()
        if request.get_seconds_left() < SAVE_SECONDS:
            break
    return Result(residuals.square().mean(), len(targets), declared_metrics)


if __name__ == "__main__":
    # Units share their few cores with other work.
    torch.set_num_threads(1)
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.register("action", None, StoreOnce)
    parser.add_argument("--width", type=int, default=1024, help="neurons of the widest layers")
    options, other_arguments = parser.parse_known_args()
    run_trainer(
        build_model(options.width),
        train_model,
        other_arguments,
        evaluate_model=evaluate_model,
        predict_counts=predict_counts,
    )
