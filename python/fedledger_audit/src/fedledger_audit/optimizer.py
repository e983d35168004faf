"""The weights and the server optimizer of model-formats.md."""

import math

import numpy as np
from numpy.typing import NDArray

from fedledger_audit.codec import decode_float
from fedledger_audit.genesis_records import Parameters

MAX_WEIGHT_SUM = 32767
MIN_CONSTANT, MAX_CONSTANT = 2.0**-40, 16.0
MIN_MOMENT = 2.0**-100
DEFAULT_RATE_RATIO, DEFAULT_MAX_GAIN = 4, 32

Floats = NDArray[np.float32]


def compute_full_weight(parameters: Parameters) -> int:
    if not parameters.max_example_count:
        return 1
    return min(parameters.max_example_count, MAX_WEIGHT_SUM // parameters.sample_size)


def compute_weight(parameters: Parameters, example_count: int, unit_digest: bytes) -> int:
    """unit_digest is the hash that also selects the slice of the update."""
    full_weight, max_count = compute_full_weight(parameters), parameters.max_example_count
    if count := min(example_count, max_count):
        offset = int.from_bytes(unit_digest[8:16], "little") % max_count
        return (count * full_weight + offset) // max_count
    return full_weight


def _clamp_constant(value: float) -> np.float32:
    return np.float32(min(max(value, MIN_CONSTANT), MAX_CONSTANT))


class GroupOptimizer:
    """The optimizer of one group in one round.

    A state has a row for each element: its velocity, or its first and second moment.
    """

    def __init__(self, parameters: Parameters, bound: float, used_length: int) -> None:
        settings = parameters.server_optimizer
        self.name, self.momentum = settings.name, decode_float(parameters.momentum)
        default_rate = DEFAULT_RATE_RATIO * bound / math.sqrt(used_length) if self.name else 1
        self.rate = decode_float(settings.learning_rate) or _clamp_constant(default_rate)
        default_epsilon = _clamp_constant(float(self.rate) / DEFAULT_MAX_GAIN)
        self.epsilon = decode_float(settings.epsilon) or default_epsilon

    def create_state(self, element_count: int) -> Floats:
        row = [0, self.epsilon * self.epsilon] if self.name else [0]
        return np.tile(np.array(row, np.float32), element_count)

    def compute_step(self, state: Floats, mean: Floats) -> tuple[Floats, Floats]:
        """Returns the next state, flat like state, and the change of the weights."""
        if not self.name:
            velocity = self.momentum * state + mean
            return velocity, self.rate * velocity
        first, second = state.reshape(-1, 2).T
        first = self.momentum * first + (np.float32(1) - self.momentum) * mean
        square = mean * mean
        change = np.float32(0.01) * square
        if self.name == "adam":
            second = np.float32(0.99) * second + change
        else:
            second = second - change * np.sign(second - square)
        rows = np.stack([first, second], axis=1)
        rows[np.abs(rows) < MIN_MOMENT] = 0
        direction = np.divide(rows[:, 0], np.sqrt(rows[:, 1]) + self.epsilon, dtype=np.float32)
        return rows.ravel(), self.rate * direction
