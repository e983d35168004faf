"""The entry point of a trainer command."""

import argparse
import json
import math
import os
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import SupportsFloat

import torch

from fedledger_trainer.architectures import ModelType, list_architectures, load_matching_model
from fedledger_trainer.arguments import StoreOnce
from fedledger_trainer.model_files import save_model
from fedledger_trainer.request import Request, read_request
from fedledger_trainer.seeds import RandomState
from fedledger_trainer.server import FORK_OBSTACLE, SERVER_VARIABLE, can_fork, serve_requests

REQUEST_VARIABLE = "FEDLEDGER_REQUEST"


def run_trainer(
    model: ModelType | Sequence[ModelType],
    train_model: Callable[[ModelType, Request], SupportsFloat | None],
    arguments: Sequence[str] | None = None,
    *,
    evaluate_model: Callable[[ModelType, Request], SupportsFloat | None] | None = None,
    predict_counts: Callable[[ModelType, Request], Iterable[SupportsFloat] | None] | None = None,
    stay_running: bool = True,
) -> None:
    """Load the base model into model, call the function of the task and write the result.

    model may be a list of architectures, newest first. The functions get the one that matches.
    train_model trains model in place and returns its loss.
    evaluate_model returns a non-negative loss on recent data that train_model never uses.
    predict_counts returns a count, or NaN, for each row of the data and each hour of the horizon.
    Each returns None if there is no data. The last two run in evaluation mode, without gradients.
    arguments defaults to the command line; a script with its own options passes [].
    With `--initial-model FILE`, this function only writes the first model to FILE.
    A network that starts from FILE trains only the parameters with requires_grad.
    stay_running=False makes a simulation start the whole command again for each request.
    """
    parser = argparse.ArgumentParser(description="A trainer command for fedledger units.")
    parser.register("action", None, StoreOnce)
    parser.add_argument(
        "--initial-model", type=Path, metavar="FILE", help="write the untrained model and exit"
    )
    initial_model_path = parser.parse_args(arguments).initial_model
    models = list(model) if isinstance(model, Sequence) else [model]
    if initial_model_path is not None:
        save_model(models[0], initial_model_path)
        return
    if REQUEST_VARIABLE not in os.environ:
        parser.error(
            f"{REQUEST_VARIABLE} is not set; pass this command to "
            "`fedledger calibrate --trainer`, `fedledger devnet --trainer` or a unit"
        )
    random_state, can_stay_running = RandomState(), stay_running and can_fork()
    architectures = list_architectures(models)

    def handle_request() -> None:
        request = read_request(Path(os.environ[REQUEST_VARIABLE]))
        random_state.restore_generators(request.seed)
        model, tensor_names = load_matching_model(
            models, request.base_model_path, request.frozen_base_path
        )
        result: dict[str, object] = {"no_data": True}
        if request.task == "train":
            if (loss := train_model(model, request)) is not None:
                result = {"loss": _convert_number(loss, "the result of train_model")}
                save_model(model, request.trained_model_path, tensor_names)
        elif request.task == "evaluate" and evaluate_model is not None:
            with torch.no_grad():
                if (loss := evaluate_model(model.eval(), request)) is not None:
                    loss = _convert_number(loss, "the result of evaluate_model")
                    result = {"held_out_loss": loss} if math.isfinite(loss) else {"diverged": True}
        elif request.task == "predict" and predict_counts is not None:
            with torch.no_grad():
                if (counts := predict_counts(model.eval(), request)) is not None:
                    result = {"predictions": _convert_counts(counts)}
        else:
            parser.error(f"task is {request.task}, but run_trainer received no function for it")
        functions = {"evaluate": evaluate_model, "predict": predict_counts}
        if tasks := [task for task, function in functions.items() if function is not None]:
            result["tasks"] = tasks
        result["architectures"] = architectures
        if request.may_stay_running and can_stay_running:
            result["can_stay_running"] = True
        elif request.may_stay_running and stay_running:
            print(FORK_OBSTACLE, file=sys.stderr)
        request.result_path.write_text(json.dumps(result))

    if SERVER_VARIABLE in os.environ:
        serve_requests(handle_request)
    else:
        handle_request()


def _convert_number(value: SupportsFloat, description: str) -> float:
    try:
        return float(value)
    except (TypeError, ValueError, RuntimeError):
        # The message omits the value, which may hold readings.
        shape = f" with the shape {list(value.shape)}" if hasattr(value, "shape") else ""
        raise TypeError(
            f"{description} has the type {type(value).__name__}{shape}, expected one number"
        ) from None


def _convert_counts(counts: Iterable[SupportsFloat]) -> list[float | None]:
    if isinstance(counts, Mapping) or not isinstance(counts, Iterable):
        raise TypeError(
            f"the result of predict_counts has the type {type(counts).__name__}, "
            "expected a sequence of numbers"
        )
    values = (_convert_number(count, "an element from predict_counts") for count in counts)
    return [value if math.isfinite(value) else None for value in values]
