"""Tests of a trainer that stays running."""

import json
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from torch import nn

from fedledger_trainer import save_model

STATEFUL_SCRIPT = """
import os, random, numpy, torch
from fedledger_trainer import run_trainer

if "SEED" in os.environ:
    random.seed(1), numpy.random.seed(2), torch.manual_seed(3)
model = torch.nn.Sequential(torch.nn.Linear(2, 1), torch.nn.Dropout(0.1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
rounds, source_file = [], open(__file__, "rb", buffering=0)

def train_model(model, request):
    assert request.round_number != 13
    rounds.append(request.round_number)
    model(torch.randn(64, 2)).square().mean().backward()
    optimizer.step()
    return sum(rounds) + source_file.read(1)[0] + random.random() + numpy.random.rand()

run_trainer(model, train_model, evaluate_model=lambda model, request: len(rounds))
"""

Output = tuple[dict[str, Any], bytes]


@pytest.fixture
def command(request_path: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> list[str]:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "src"))
    for name in ["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"]:
        monkeypatch.setenv(name, "1")
    save_model(nn.Sequential(nn.Linear(2, 1)), tmp_path / "base.safetensors")
    (tmp_path / "trainer.py").write_text(STATEFUL_SCRIPT)
    return [sys.executable, str(tmp_path / "trainer.py")]


def send_request(
    request_path: Path, run_request: Callable[[], object], **changes: object
) -> Output:
    """Return the result and the trained model."""
    defaults = {"version": 2, "task": "train", "round": 7, "seed": None, "may_stay_running": True}
    fields = json.loads(request_path.read_text()) | defaults | changes
    request_path.write_text(json.dumps(fields))
    Path(fields["trained_model_path"]).write_bytes(b"")
    run_request()
    result = json.loads(Path(fields["result_path"]).read_text())
    return result, Path(fields["trained_model_path"]).read_bytes()


@contextmanager
def start_server(command: list[str], expected_exit_code: int = 0) -> Iterator[Callable[[], None]]:
    """Yield a function that returns once the server has handled the request file or exited."""
    with subprocess.Popen(
        ["sh", "-c", 'exec "$@" 3>&1 >&2', "sh", *command],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=os.environ | {"FEDLEDGER_STAY_RUNNING": "1"},
        bufsize=0,
    ) as process:
        requests, readiness = process.stdin, process.stdout
        assert requests is not None
        assert readiness is not None
        assert readiness.read(1) == b"\n"

        def run_request() -> None:
            requests.write(b"\n")
            readiness.read(1)

        yield run_request
        requests.close()
        assert process.wait() == expected_exit_code


@pytest.mark.parametrize("is_script_seeded", [False, True])
def test_result_equals_that_of_a_new_process(
    request_path: Path, command: list[str], monkeypatch: pytest.MonkeyPatch, is_script_seeded: bool
) -> None:
    if is_script_seeded:
        monkeypatch.setenv("SEED", "1")
    expected = send_request(request_path, lambda: subprocess.check_call(command), seed=5)
    assert expected[0]["can_stay_running"]
    with start_server(command, expected_exit_code=1) as run_request:
        assert send_request(request_path, run_request, seed=5) == expected
        assert send_request(request_path, run_request, task="evaluate")[0]["held_out_loss"] == 0
        first, second = (send_request(request_path, run_request) for _ in range(2))
        assert (first == second == expected) == is_script_seeded
        assert (first[0] != second[0] and first[1] != second[1]) != is_script_seeded
        assert send_request(request_path, run_request, seed=5) == expected
        send_request(request_path, run_request, round=13)


def test_script_with_a_thread_makes_no_offer(request_path: Path, command: list[str]) -> None:
    thread = "import threading as t; t.Thread(target=t.Event().wait, daemon=True).start()"
    Path(command[1]).write_text(thread + STATEFUL_SCRIPT)
    result, _ = send_request(request_path, lambda: subprocess.check_call(command))
    assert sorted(result) == ["architectures", "loss", "tasks"]
