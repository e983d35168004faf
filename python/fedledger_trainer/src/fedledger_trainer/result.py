"""What a training function returns, and its conversion to the result file."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, SupportsFloat, SupportsIndex


@dataclass(frozen=True)
class Result:
    """The loss of one round of training, with further values."""

    loss: SupportsFloat
    example_count: SupportsIndex | None = None
    """The number of training examples. Only a task that weights updates publishes it."""
    metrics: Mapping[str, SupportsFloat] = field(default_factory=dict)
    """The unit publishes those that the task declares, and logs the names of the others."""


TrainerOutput = SupportsFloat | Result | Mapping[str, Any]
"""A loss, a Result, or a dictionary with "loss", an optional "example_count", and metrics."""


def convert_result(output: TrainerOutput, description: str) -> dict[str, Any]:
    """Return the fields of the result file. An invalid metric or count becomes null."""
    if isinstance(output, Mapping):
        metrics = dict(output)
        if "loss" not in metrics:
            raise TypeError(f'{description} is a dictionary without the key "loss"')
        if isinstance(metrics.get("metrics"), Mapping):
            metrics |= metrics.pop("metrics")
        output = Result(metrics.pop("loss"), metrics.pop("example_count", None), metrics)
    elif not isinstance(output, Result):
        output = Result(output)
    fields: dict[str, Any] = {"loss": convert_number(output.loss, description)}
    if output.example_count is not None:
        fields["example_count"] = _convert_metric(output.example_count)
    if output.metrics:
        fields["metrics"] = {str(name): _convert_metric(v) for name, v in output.metrics.items()}
    return fields


def build_evaluation_fields(loss: float) -> dict[str, Any]:
    """Return the fields of the result file for a held-out loss."""
    return {"held_out_loss": loss} if math.isfinite(loss) else {"diverged": True}


def convert_number(value: SupportsFloat, description: str) -> float:
    """Return value as a float, or raise a TypeError that starts with description."""
    try:
        return float(value)
    except (TypeError, ValueError, RuntimeError):
        # The message omits the value, which may hold readings.
        shape = f" with the shape {list(value.shape)}" if hasattr(value, "shape") else ""
        raise TypeError(
            f"{description} has the type {type(value).__name__}{shape}, expected one number"
        ) from None


def _convert_metric(value: SupportsFloat | SupportsIndex) -> float | None:
    try:
        number = math.nan if isinstance(value, str | bytes) else float(value)
    except (TypeError, ValueError, RuntimeError, OverflowError):
        return None
    return number if math.isfinite(number) else None
