"""Replaces the network of crowding_mlp.py with a GRU, and still runs the old one.

Units need both until their stops have installed a release of the GRU.
"""

import torch
from torch import nn

from crowding_mlp import (
    FEATURE_COUNT,
    LAG_HOURS,
    build_model,
    evaluate_model,
    predict_counts,
    train_model,
)
from fedledger_trainer import run_trainer


class RecurrentNetwork(nn.Module):
    """A GRU over the lags, and a linear layer over its last state and the calendar."""

    def __init__(self, width: int = 32) -> None:
        super().__init__()
        self.gru = nn.GRU(1, width, batch_first=True)
        self.output = nn.Linear(width + FEATURE_COUNT - LAG_HOURS, 1)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        """Return one prediction for each row of features, whose lags start with the newest."""
        _, state = self.gru(features[:, :LAG_HOURS].flip(1).unsqueeze(2))
        prediction: torch.Tensor = self.output(torch.cat([state[0], features[:, LAG_HOURS:]], 1))
        return prediction


if __name__ == "__main__":
    torch.set_num_threads(1)
    run_trainer(
        [RecurrentNetwork(), build_model()],
        train_model,
        evaluate_model=evaluate_model,
        predict_counts=predict_counts,
    )
