"""The entry point of a trainer command."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, SupportsFloat

import torch

from fedledger_trainer.architectures import ModelType, list_architectures, load_matching_model
from fedledger_trainer.command import build_parser, handle_requests
from fedledger_trainer.model_files import save_model
from fedledger_trainer.request import Request
from fedledger_trainer.result import (
    TrainerOutput,
    build_evaluation_fields,
    convert_number,
    convert_result,
)


def run_trainer(
    model: ModelType | Sequence[ModelType],
    train_model: Callable[[ModelType, Request], TrainerOutput | None],
    arguments: Sequence[str] | None = None,
    *,
    evaluate_model: Callable[[ModelType, Request], TrainerOutput | None] | None = None,
    predict_counts: Callable[[ModelType, Request], Iterable[SupportsFloat] | None] | None = None,
    stay_running: bool = True,
) -> None:
    """Load the base model into model, call the function of the task and write the result.

    model may be a list of architectures, newest first. The functions get the one that matches.
    train_model trains model in place and returns its loss, a Result, or a dictionary with the
    keys "loss", optionally "example_count", and the names of metrics.
    evaluate_model returns a non-negative loss on recent data that train_model never uses.
    predict_counts returns a count, or NaN, for each row of the data and each hour of the horizon.
    Each returns None if there is no data. The last two run in evaluation mode, without gradients.
    arguments defaults to the command line; a script with its own options passes [].
    With `--initial-model FILE`, this function only writes the first model to FILE.
    A network that starts from FILE trains only the parameters with requires_grad.
    stay_running=False makes a simulation start the whole command again for each request.
    """
    parser = build_parser()
    initial_model_path = parser.parse_args(arguments).initial_model
    models = list(model) if isinstance(model, Sequence) else [model]
    if initial_model_path is not None:
        save_model(models[0], initial_model_path)
        return
    architectures = list_architectures(models)

    def run_task(request: Request) -> dict[str, Any]:
        model, tensor_names = load_matching_model(
            models, request.base_model_path, request.frozen_base_path
        )
        result: dict[str, Any] = {"no_data": True}
        if request.task == "train":
            if (output := train_model(model, request)) is not None:
                result = convert_result(output, "the result of train_model")
                save_model(model, request.trained_model_path, tensor_names)
        elif request.task == "evaluate" and evaluate_model is not None:
            with torch.no_grad():
                if (output := evaluate_model(model.eval(), request)) is not None:
                    loss = convert_result(output, "the result of evaluate_model")["loss"]
                    result = build_evaluation_fields(loss)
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
        return result

    handle_requests(parser, run_task, stay_running)


def _convert_counts(counts: Iterable[SupportsFloat]) -> list[float | None]:
    if isinstance(counts, Mapping) or not isinstance(counts, Iterable):
        raise TypeError(
            f"the result of predict_counts has the type {type(counts).__name__}, "
            "expected a sequence of numbers"
        )
    values = (convert_number(count, "an element from predict_counts") for count in counts)
    return [value if math.isfinite(value) else None for value in values]
