"""The entry point of a trainer command."""

import argparse
import json
import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import SupportsFloat, TypeVar

import torch
from safetensors.torch import load_file, save_file

from fedledger_trainer.request import Request, read_request

REQUEST_VARIABLE = "FEDLEDGER_REQUEST"

ModelType = TypeVar("ModelType", bound=torch.nn.Module)


def save_model(model: torch.nn.Module, path: Path) -> None:
    """Write the parameters and buffers of model to a safetensors file at path."""
    # The copies are contiguous and separate tied weights, both of which safetensors requires.
    tensors = {
        name: tensor.cpu().clone(memory_format=torch.contiguous_format)
        for name, tensor in model.state_dict().items()
    }
    save_file(tensors, path)


def run_trainer(
    model: ModelType,
    train_model: Callable[[ModelType, Request], SupportsFloat | None],
    arguments: Sequence[str] | None = None,
) -> None:
    """Load the base model into model, call train_model and write the result.

    train_model trains model in place and returns its loss, or None if there is no data.
    arguments defaults to the command line; a script with its own options passes [].
    With `--initial-model FILE`, this function only writes model to FILE.
    """
    parser = argparse.ArgumentParser(description="A trainer command for fedledger units.")
    parser.add_argument(
        "--initial-model", type=Path, metavar="FILE", help="write the untrained model and exit"
    )
    initial_model_path = parser.parse_args(arguments).initial_model
    if initial_model_path is not None:
        save_model(model, initial_model_path)
        return
    if REQUEST_VARIABLE not in os.environ:
        parser.error(
            f"{REQUEST_VARIABLE} is not set; pass this command to "
            "`fedledger calibrate --trainer`, `fedledger devnet --trainer` or a unit"
        )
    request = read_request(Path(os.environ[REQUEST_VARIABLE]))
    model.load_state_dict(load_file(request.base_model_path))
    loss = train_model(model, request)
    if loss is None:
        request.result_path.write_text(json.dumps({"no_data": True}))
        return
    save_model(model, request.trained_model_path)
    request.result_path.write_text(json.dumps({"loss": float(loss)}))
