"""Command lines of trainer programs."""

from pathlib import Path

import pytest
from torch import nn

from fedledger_trainer import run_trainer


def test_repeated_option_is_refused(tmp_path: Path) -> None:
    arguments = [f"--initial-model={tmp_path / name}" for name in ("first", "second")]
    with pytest.raises(SystemExit, match="2"):
        run_trainer(nn.Linear(2, 1), lambda *_: None, arguments)
    assert not list(tmp_path.iterdir())
