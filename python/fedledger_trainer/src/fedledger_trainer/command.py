"""The command line and the request loop that all trainer commands share."""

import argparse
import json
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fedledger_trainer.arguments import StoreOnce
from fedledger_trainer.request import Request, read_request
from fedledger_trainer.seeds import RandomState
from fedledger_trainer.server import FORK_OBSTACLE, SERVER_VARIABLE, can_fork, serve_requests

REQUEST_VARIABLE = "FEDLEDGER_REQUEST"


def build_parser() -> argparse.ArgumentParser:
    """Return the parser of the options of a trainer command."""
    parser = argparse.ArgumentParser(description="A trainer command for fedledger units.")
    parser.register("action", None, StoreOnce)
    parser.add_argument(
        "--initial-model", type=Path, metavar="FILE", help="write the untrained model and exit"
    )
    return parser


def handle_requests(
    parser: argparse.ArgumentParser,
    run_task: Callable[[Request], dict[str, Any]],
    stay_running: bool,
) -> None:
    """Write the result of run_task for the request, or for each one while staying running."""
    if REQUEST_VARIABLE not in os.environ:
        parser.error(
            f"{REQUEST_VARIABLE} is not set; pass this command to "
            "`fedledger calibrate --trainer`, `fedledger devnet --trainer` or a unit"
        )
    random_state, can_stay_running = RandomState(), stay_running and can_fork()

    def handle_request() -> None:
        request = read_request(Path(os.environ[REQUEST_VARIABLE]))
        random_state.restore_generators(request.seed)
        result = run_task(request)
        if request.may_stay_running and can_stay_running:
            result["can_stay_running"] = True
        elif request.may_stay_running and stay_running:
            print(FORK_OBSTACLE, file=sys.stderr)
        request.result_path.write_text(json.dumps(result))

    if SERVER_VARIABLE in os.environ:
        serve_requests(handle_request)
    else:
        handle_request()
