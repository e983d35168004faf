"""A Flower client that detects faulty ticket machines, by logistic regression on CSV rows.

Each row holds FEATURE_COUNT measurements and then a label, 0 or 1. A client of a Flower app would
also inherit from flwr.client.NumPyClient, which changes nothing here.
"""

from typing import Any

import numpy as np
import numpy.typing as npt

from fedledger_trainer import FlowerContext, run_flower_client

FEATURE_COUNT = 8
Array = npt.NDArray[np.floating[Any]]


def predict_probabilities(parameters: list[Array], rows: Array) -> Array:
    """Return the probability of the label 1 for each row."""
    weights, bias = parameters
    probabilities: Array = (1 + np.tanh((rows[:, :-1] @ weights + bias) / 2)) / 2
    return probabilities.clip(1e-7, 1 - 1e-7)


class FaultClassifier:
    """Trains on the rows of one file, and evaluates on every fifth, which it never trains on."""

    def __init__(self, data_path: str) -> None:
        rows = np.loadtxt(data_path, delimiter=",", ndmin=2)
        self.held_out_rows, self.training_rows = rows[4::5], np.delete(rows, np.s_[4::5], axis=0)

    def fit(
        self, parameters: list[Array], config: dict[str, Any]
    ) -> tuple[list[Array], int, dict[str, float]]:
        """Take ten steps of gradient descent."""
        rows, learning_rate = self.training_rows, config.get("learning_rate", 0.1)
        for _ in range(10 if len(rows) else 0):
            residuals = predict_probabilities(parameters, rows) - rows[:, -1]
            parameters[0] -= learning_rate * residuals @ rows[:, :-1] / len(rows)
            parameters[1] -= learning_rate * residuals.mean()
        return parameters, len(rows), {}

    def evaluate(
        self, parameters: list[Array], config: dict[str, Any]
    ) -> tuple[float, int, dict[str, float]]:
        """Return the cross entropy and the accuracy."""
        rows = self.held_out_rows
        if len(rows) == 0:
            return 0.0, 0, {}
        probabilities, labels = predict_probabilities(parameters, rows), rows[:, -1]
        loss = -float(np.log1p(-np.abs(probabilities - labels)).mean())
        return loss, len(rows), {"accuracy": np.mean((probabilities > 0.5) == labels)}


def create_client(context: FlowerContext) -> FaultClassifier:
    """Return the client of the unit's data."""
    return FaultClassifier(context.node_config["data-path"])


if __name__ == "__main__":
    run_flower_client(create_client, initial_parameters=[np.zeros(FEATURE_COUNT), np.zeros(1)])
