"""Turns a PyTorch training function into a fedledger trainer command.

    def train_model(model: torch.nn.Module, request: Request) -> float | None:
        ...  # Train in place and return the loss or a Result, or None if there is no data.

    def evaluate_model(model: torch.nn.Module, request: Request) -> float | None:
        ...  # Return the loss on the hours for which is_held_out is true.

    run_trainer(build_model(), train_model, evaluate_model=evaluate_model)

The script is then a trainer command for `fedledger unit`, and
`python SCRIPT --initial-model FILE` writes the model for the genesis.
run_flower_client(client_fn) does the same for a client in the style of Flower.
"""

from fedledger_trainer.flower import FlowerContext, run_flower_client
from fedledger_trainer.held_out import is_held_out
from fedledger_trainer.model_files import load_model, save_model
from fedledger_trainer.request import Request
from fedledger_trainer.result import Result
from fedledger_trainer.runner import run_trainer

__all__ = [
    "FlowerContext",
    "Request",
    "Result",
    "is_held_out",
    "load_model",
    "run_flower_client",
    "run_trainer",
    "save_model",
]
