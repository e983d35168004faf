"""The trainer of the golden network. It perturbs the model as trainer_config says.

"idle" reports no data. Any other value adds noise to every tensor but the embedding, of which it
raises one row by more than the coordinate limit. The held-out loss falls as the counter
grows, and rises with the running mean, which "poison" raises.
"""

import json
import os
from pathlib import Path
from typing import Any

import numpy as np
from safetensors.numpy import load_file, save_file


def evaluate_model(request: dict[str, Any]) -> dict[str, Any]:
    tensors = load_file(request["base_model_path"])
    running_mean = np.mean(tensors.get("norm.running_mean", 0))
    batch_count = tensors.get("norm.num_batches_tracked", 0)
    return {"held_out_loss": float(np.exp(10 * running_mean - 0.05 * batch_count))}


def train_model(request: dict[str, Any]) -> dict[str, Any]:
    if request["config"] == "idle":
        return {"no_data": True}
    generator = np.random.default_rng()
    tensors = load_file(request["base_model_path"])
    for name, tensor in tensors.items():
        if tensor.dtype == np.int64:
            tensor += generator.integers(1, 6)
        elif "embedding" in name:
            tensor[7] += 0.1
        elif name.endswith("running_var"):
            tensor -= 0.02  # Drives the smallest variances below zero, where they are clamped.
        elif name.endswith("running_mean") and request["config"] == "poison":
            tensor += generator.uniform(0.05, 0.1, tensor.shape).astype(np.float32)
        else:
            tensor += generator.normal(0, 0.01, tensor.shape).astype(np.float32)
    save_file(tensors, request["trained_model_path"])
    metrics = {"accuracy": generator.uniform(), "error": generator.normal()}
    if generator.uniform() < 0.3:
        del metrics["error"]
    example_count = int(generator.integers(1, 600))
    return {"loss": generator.normal(), "example_count": example_count, "metrics": metrics}


def main() -> None:
    request = json.loads(Path(os.environ["FEDLEDGER_REQUEST"]).read_text())
    result = evaluate_model(request) if request.get("task") == "evaluate" else train_model(request)
    Path(request["result_path"]).write_text(json.dumps(result | {"tasks": ["evaluate"]}))


if __name__ == "__main__":
    main()
