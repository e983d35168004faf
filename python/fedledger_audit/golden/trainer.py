"""The trainer of the golden network. It perturbs the model as trainer_config says.

"idle" reports no data. "replay" changes one element by far more than the bound, so that clipping
yields the same blob in most rounds. Any other value adds noise to every tensor.
"""

import json
import os
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file


def main() -> None:
    request = json.loads(Path(os.environ["FEDLEDGER_REQUEST"]).read_text())
    result_path = Path(request["result_path"])
    if request["config"] == "idle":
        result_path.write_text('{"no_data": true}')
        return
    generator = np.random.default_rng()
    tensors = load_file(request["base_model_path"])
    if request["config"] == "replay":
        tensors["hidden.bias"][0] += 100
    else:
        for name, tensor in tensors.items():
            if tensor.dtype == np.int64:
                tensor += generator.integers(1, 6)
            elif name.endswith("running_var"):
                tensor -= 0.02  # Drives the smallest variances below zero, where they are clamped.
            else:
                tensor += generator.normal(0, 0.01, tensor.shape).astype(np.float32)
    save_file(tensors, request["trained_model_path"])
    result_path.write_text(json.dumps({"loss": generator.normal()}))


if __name__ == "__main__":
    main()
