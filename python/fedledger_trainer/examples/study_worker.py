"""Runs crowding_mlp.py for all stops of `fedledger-bench study attacks --worker`.

Each line of standard input is a JSON request. Each answer lists a loss per data path, or a
predicted count per row.
"""

import argparse
import functools
import json
import math
import os
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load
from torch import nn

import crowding_mlp
from fedledger_trainer import Request, save_model

MAX_LOSS = 1e30
"""Stands in for the loss of a diverged model, because JSON has no infinity."""


def run_task(model: nn.Module, fields: dict[str, Any]) -> list[float | None]:
    """Train the model file in place, evaluate it, or predict with it."""
    model_path = Path(fields["model_path"])
    model.load_state_dict(load(model_path.read_bytes()))
    torch.manual_seed(fields["seed"])
    template = Request(
        0, fields["config"], None, math.inf, model_path, model_path, Path(os.devnull)
    )
    requests = [replace(template, log_counts_path=Path(path)) for path in fields["data_paths"]]
    if fields["task"] == "train":
        losses = [crowding_mlp.train_model(model, request) for request in requests]
        save_model(model, model_path)
    elif fields["task"] == "predict":
        with torch.no_grad():
            counts = crowding_mlp.predict_counts(model.eval(), requests[0]) or []
        return [None if math.isnan(count) else count for count in counts]
    else:
        with torch.no_grad():
            losses = [crowding_mlp.evaluate_model(model.eval(), request) for request in requests]
    return [loss if loss is None or loss < MAX_LOSS else MAX_LOSS for loss in losses]


def main() -> None:
    """Serve requests, or write the initial model."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--width", type=int, default=1024, help="neurons of the widest layers")
    parser.add_argument("--initial-model", type=Path, help="write the untrained model and exit")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = crowding_mlp.build_model(arguments.width)
    if arguments.initial_model is not None:
        save_model(model, arguments.initial_model)
        return
    # The files of a study never change.
    crowding_mlp.read_examples = functools.cache(crowding_mlp.read_examples)
    for line in sys.stdin:
        print(json.dumps(run_task(model, json.loads(line))), flush=True)


if __name__ == "__main__":
    main()
