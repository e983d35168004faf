"""Predicts a stop's next hourly count with a BatchNorm network of 2.0 million parameters.

The unit's data is a CSV file with the columns timestamp (ISO 8601) and count, one row per hour.
trainer_config may set learning_rate and step_count.
"""

import csv
import math
from datetime import datetime, timedelta
from pathlib import Path

import torch
from torch import nn

from fedledger_trainer import Request, run_trainer

LAG_HOURS = 48
FEATURE_COUNT = LAG_HOURS + 3
BATCH_SIZE = 64
SAVE_SECONDS = 1.0
"""The time that training leaves for writing the model."""


def build_model() -> nn.Sequential:
    """Return the untrained network."""
    model = nn.Sequential()
    for input_count, output_count in [(FEATURE_COUNT, 1024), (1024, 1024), (1024, 896)]:
        model.append(nn.Linear(input_count, output_count, bias=False))
        model.append(nn.BatchNorm1d(output_count))
        model.append(nn.ReLU())
    return model.append(nn.Linear(896, 1))


def read_examples(path: Path) -> tuple[torch.Tensor, torch.Tensor]:
    """Return features and targets for the hours with a complete history.

    Values are log(1 + count) minus its recent mean, so busy and quiet stops have one scale.
    """
    with path.open(encoding="utf-8-sig", newline="") as file:
        log_counts = {
            datetime.fromisoformat(row["timestamp"]): math.log1p(float(row["count"]))
            for row in csv.DictReader(file)
            if row["count"]
        }
    offsets = [timedelta(hours=lag) for lag in range(1, LAG_HOURS + 1)]
    features, targets = [], []
    for hour, log_count in log_counts.items():
        lags = [log_counts[hour - offset] for offset in offsets if hour - offset in log_counts]
        if len(lags) == LAG_HOURS:
            angle = 2 * math.pi * hour.hour / 24
            calendar = [math.sin(angle), math.cos(angle), float(hour.weekday() >= 5)]
            baseline = sum(lags) / LAG_HOURS
            features.append([lag - baseline for lag in lags] + calendar)
            targets.append([log_count - baseline])
    return torch.tensor(features), torch.tensor(targets)


def train_model(model: nn.Module, request: Request) -> float | None:
    """Train model and return the loss that it had before, with its running statistics."""
    if request.data_path is None or not request.data_path.exists():
        return None
    features, targets = read_examples(request.data_path)
    if len(targets) < BATCH_SIZE:
        return None
    with torch.no_grad():
        base_loss = nn.functional.mse_loss(model.eval()(features), targets).item()

    options = request.parse_config()
    optimizer = torch.optim.SGD(model.train().parameters(), lr=options.get("learning_rate", 0.001))
    for _ in range(options.get("step_count", 10)):
        batch = torch.randint(len(targets), (BATCH_SIZE,))
        optimizer.zero_grad()
        nn.functional.smooth_l1_loss(model(features[batch]), targets[batch]).backward()
        optimizer.step()
        if request.get_seconds_left() < SAVE_SECONDS:
            break
    return base_loss


if __name__ == "__main__":
    # Units share their few cores with other work.
    torch.set_num_threads(1)
    run_trainer(build_model(), train_model)
