import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from fedledger_audit.cli import main

GOLDEN_DIRECTORY = Path(__file__).resolve().parents[3] / "testdata" / "golden"
GOLDEN_V2_DIRECTORY = GOLDEN_DIRECTORY.with_name("golden-v2")
GOLDEN_V3_DIRECTORY = GOLDEN_DIRECTORY.with_name("golden-v3")
GOLDEN_V4_DIRECTORY = GOLDEN_DIRECTORY.with_name("golden-v4")
GOLDEN_V5_DIRECTORY = GOLDEN_DIRECTORY.with_name("golden-v5")

RunAudit = Callable[..., tuple[int, dict[str, Any]]]


@pytest.fixture
def golden_directory() -> Path:
    """A test selects another version by parametrizing this name."""
    return GOLDEN_DIRECTORY


@pytest.fixture
def archive(golden_directory: Path, tmp_path: Path) -> Path:
    """Returns a copy of the golden archive, with the genesis file beside it."""
    shutil.copy(golden_directory / "genesis.json", tmp_path)
    return shutil.copytree(golden_directory / "archive", tmp_path / "archive")


@pytest.fixture
def run_audit(archive: Path, capsys: pytest.CaptureFixture[str]) -> RunAudit:
    """Returns a function that runs the command, by default on archive, for its code and report."""

    def run_command(*flags: object) -> tuple[int, dict[str, Any]]:
        if "--store" not in flags:
            flags = ("--archive", archive, *flags)
        exit_code = main(["--genesis", str(archive.with_name("genesis.json")), *map(str, flags)])
        report = json.loads(capsys.readouterr().out)
        assert report["verified"] == (exit_code == 0)
        return exit_code, report

    return run_command
