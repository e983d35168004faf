"""The request that the unit daemon passes to a trainer command."""

import json
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FORMAT_VERSION = 3


@dataclass(frozen=True)
class Request:
    """The input of one run of a trainer command."""

    round_number: int
    config: str
    """The trainer_config on the ledger."""
    data_path: Path | None
    """A CSV file with a timestamp and a count for each hour, or the unit's raw data, if any."""
    deadline: float
    """The value of time.monotonic() at which the unit kills the command."""
    base_model_path: Path
    trained_model_path: Path
    result_path: Path
    task: str = "train"
    """One of train, evaluate and predict."""
    horizon_hours: int = 0
    """The number of hours to predict after the last row of the data."""
    log_counts_path: Path | None = None
    """The hours of data_path with the column log_count, whose noise is unbiased also at zero."""
    seed: int | None = None
    """Makes a simulation repeatable. A unit passes none."""
    may_stay_running: bool = False
    """Whether the caller accepts an offer to stay running between requests."""
    frozen_base_path: Path | None = None
    """The safetensors file with the frozen tensors that base_model_path lacks, if any."""
    metric_names: tuple[str, ...] = ()
    """The metrics that the task declares, in a request to train."""

    def get_seconds_left(self) -> float:
        """Return the time within which the command must finish."""
        return self.deadline - time.monotonic()

    def parse_config(self) -> dict[str, Any]:
        """Return config as a JSON object. An empty config gives an empty dictionary."""
        options = json.loads(self.config.strip() or "{}")
        if not isinstance(options, dict):
            raise ValueError(f"trainer_config is a {type(options).__name__}, expected an object")
        return options


def read_request(path: Path) -> Request:
    """Parse the request file at path."""
    fields = json.loads(path.read_bytes())
    if fields["version"] not in range(1, FORMAT_VERSION + 1):
        raise ValueError(
            f"request has format version {fields['version']}, "
            f"but this package supports version {FORMAT_VERSION}"
        )
    # seconds_left counts from the writing of the file; importing torch takes seconds.
    elapsed_seconds = max(0.0, time.time() - path.stat().st_mtime)
    return Request(
        round_number=fields["round"],
        config=fields["config"],
        data_path=Path(fields["data_path"]) if "data_path" in fields else None,
        deadline=time.monotonic() + fields["seconds_left"] - elapsed_seconds,
        base_model_path=Path(fields["base_model_path"]),
        trained_model_path=Path(fields["trained_model_path"]),
        result_path=Path(fields["result_path"]),
        task=fields.get("task", "train"),
        horizon_hours=fields.get("horizon_hours", 0),
        log_counts_path=Path(fields["log_counts_path"]) if "log_counts_path" in fields else None,
        seed=fields.get("seed"),
        may_stay_running=fields.get("may_stay_running", False),
        frozen_base_path=Path(fields["frozen_base_path"]) if "frozen_base_path" in fields else None,
        metric_names=tuple(fields.get("metrics", ())),
    )
