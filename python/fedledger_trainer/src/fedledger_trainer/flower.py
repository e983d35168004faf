"""Runs an object with the methods of Flower's NumPyClient as a trainer command."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

import numpy as np
import numpy.typing as npt
from safetensors.numpy import load_file, save_file

from fedledger_trainer.command import build_parser, handle_requests
from fedledger_trainer.request import Request
from fedledger_trainer.result import Result, build_evaluation_fields, convert_number, convert_result

Arrays = Sequence[npt.ArrayLike]
LOSS_NAMES = ("loss", "train_loss")


@dataclass(frozen=True)
class FlowerContext:
    """The argument of client_fn. It has the configurations of Flower's Context, and no state."""

    node_config: dict[str, Any]
    """The node_config of run_flower_client, and "data-path" if the unit has data."""
    run_config: dict[str, Any]
    """The trainer_config on the ledger."""


def run_flower_client(
    client_fn: Callable[[Any], Any],
    arguments: Sequence[str] | None = None,
    *,
    initial_parameters: Arrays | None = None,
    parameter_names: Sequence[str] | None = None,
    node_config: Mapping[str, Any] | None = None,
    stay_running: bool = True,
) -> None:
    """Call client_fn with a FlowerContext for each request, and then the client's fit or evaluate.

    `--initial-model FILE` writes initial_parameters, or else the result of get_parameters of a
    client whose data is at `--data-path`.
    parameter_names names the arrays in model files, so that fedledger recognizes the statistics of
    batch normalization; pass list(model.state_dict()). By default they are numbered.
    arguments and stay_running are those of run_trainer.
    """
    parser = build_parser()
    parser.add_argument("--data-path", type=Path, help="data of the client for --initial-model")
    options = parser.parse_args(arguments)

    def create_client(data_path: Path | None, run_config: dict[str, Any]) -> object:
        paths = {} if data_path is None else {"data-path": str(data_path)}
        client = client_fn(FlowerContext({**(node_config or {}), **paths}, run_config))
        client = getattr(client, "numpy_client", client)  # NumPyClient.to_client wraps it.
        if not _has_method(client, "fit"):
            raise TypeError(
                f"client_fn returned a {type(client).__name__}, "
                "expected an object with the method fit of a NumPyClient"
            )
        return client

    if options.initial_model is not None:
        if initial_parameters is None:
            client = create_client(options.data_path, {})
            if not _has_method(client, "get_parameters"):
                parser.error("the client has no get_parameters; pass initial_parameters")
            initial_parameters = cast(Any, client).get_parameters({})
        names = _list_names(parameter_names, len(initial_parameters))
        _save_arrays(initial_parameters, names, options.initial_model)
        return

    def run_task(request: Request) -> dict[str, Any]:
        if request.task not in ("train", "evaluate"):
            parser.error(f"task is {request.task}, but a Flower client has no method for it")
        client = create_client(request.data_path, request.parse_config())
        run_method = _run_fit if request.task == "train" else _run_evaluate
        result = run_method(client, request, parameter_names)
        return result | ({"tasks": ["evaluate"]} if _has_method(client, "evaluate") else {})

    handle_requests(parser, run_task, stay_running)


def _has_method(client: object, name: str) -> bool:
    """Report whether client defines the method. The defaults of Flower's base class do not."""
    method = getattr(client, name, None)
    return callable(method) and not getattr(method, "__module__", "").startswith("flwr.")


def _list_names(parameter_names: Sequence[str] | None, array_count: int) -> list[str]:
    if parameter_names is None:
        return [f"parameters.{index:04}" for index in range(array_count)]
    if len(set(parameter_names)) != len(parameter_names):
        raise ValueError("parameter_names holds a name twice")
    return list(parameter_names)


def _save_arrays(arrays: Arrays, names: Sequence[str], path: Path) -> None:
    if len(arrays) != len(names):
        raise ValueError(f"the client has {len(arrays)} arrays, expected {len(names)}")
    # safetensors writes the buffer of an array, whatever its strides.
    save_file({n: np.asarray(a, order="C") for n, a in zip(names, arrays, strict=True)}, path)


def _call_method(
    client: object, method_name: str, request: Request, parameter_names: Sequence[str] | None
) -> tuple[list[str], tuple[Any, int, dict[str, Any]]]:
    """Return the names of the arrays, and the method's result for a new copy of the base model."""
    tensors = load_file(request.base_model_path)
    if request.frozen_base_path is not None:
        tensors |= load_file(request.frozen_base_path)
    names = _list_names(parameter_names, len(tensors))
    if different_names := sorted(tensors.keys() ^ set(names)):
        raise ValueError(
            f"the model and parameter_names differ in the tensors {different_names[:8]}; "
            "write the initial model with this script"
        )
    config = {"server_round": request.round_number} | request.parse_config()
    output = getattr(client, method_name)([tensors[name] for name in names], config)
    if not isinstance(output, tuple) or len(output) != 3 or not isinstance(output[2], Mapping):
        raise TypeError(f"{method_name} must return a tuple of its result, num_examples and a dict")
    return names, (output[0], output[1], dict(output[2]))


def _run_fit(client: object, request: Request, names: Sequence[str] | None) -> dict[str, Any]:
    names, (arrays, example_count, metrics) = _call_method(client, "fit", request, names)
    if example_count == 0:
        return {"no_data": True}
    _save_arrays(arrays, names, request.trained_model_path)
    loss = next((metrics[name] for name in LOSS_NAMES if name in metrics), None)
    for name in set(LOSS_NAMES) - set(request.metric_names):
        metrics.pop(name, None)
    missing_names = set(request.metric_names) - metrics.keys()
    if (loss is None or missing_names) and _has_method(client, "evaluate"):
        _, (base_loss, count, base_metrics) = _call_method(client, "evaluate", request, names)
        if count != 0:
            loss = base_loss if loss is None else loss
            metrics |= {name: base_metrics[name] for name in missing_names & base_metrics.keys()}
    return convert_result(Result(0 if loss is None else loss, example_count, metrics), "the loss")


def _run_evaluate(client: object, request: Request, names: Sequence[str] | None) -> dict[str, Any]:
    _, (loss, example_count, _) = _call_method(client, "evaluate", request, names)
    if example_count == 0:
        return {"no_data": True}
    return build_evaluation_fields(convert_number(loss, "the loss of evaluate"))
