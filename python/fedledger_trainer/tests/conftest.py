"""Fixtures that take the role of the unit daemon."""

import json
from pathlib import Path

import pytest


@pytest.fixture
def request_path(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Write a request whose files are all in tmp_path, and set FEDLEDGER_REQUEST."""
    path = tmp_path / "request.json"
    fields = {
        "version": 1,
        "round": 7,
        "seconds_left": 600.0,
        "config": '{"step_count": 5}',
        "data_path": str(tmp_path / "data.csv"),
        "log_counts_path": str(tmp_path / "log-counts.csv"),
        "base_model_path": str(tmp_path / "base.safetensors"),
        "trained_model_path": str(tmp_path / "trained.safetensors"),
        "result_path": str(tmp_path / "result.json"),
    }
    path.write_text(json.dumps(fields))
    monkeypatch.setenv("FEDLEDGER_REQUEST", str(path))
    return path
