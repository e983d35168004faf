"""Tests of the seed that the module random gets."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from fedledger_trainer import seeds

SCRIPT = """
import importlib, random, torch
from fedledger_trainer import seeds

def draw_number(before_import, after_import):
    random.seed()
    exec(before_import)
    importlib.reload(seeds)
    exec(after_import)
    seeds.RandomState().restore_generators(5)
    return random.random()

request_number, script_number = random.Random(5).random(), random.Random(7).random()
assert draw_number("", "") == request_number
assert draw_number("", "random.shuffle(list(range(5000)))") == request_number
assert draw_number("", "torch.manual_seed(0)") == request_number
assert draw_number("", "random.seed(None)") == request_number
assert draw_number("", "random.seed(None); random.random()") == request_number
assert draw_number("random.seed(7)", "") == script_number
assert draw_number("", "random.seed(7)") == script_number
for code in [("random.seed('text')", "random.random()"), ("", "random.seed(7); random.random()")]:
    assert draw_number(*code) == draw_number(*code) != request_number
"""


def test_random_gets_the_seed_of_the_request_unless_the_script_has_seeded_it() -> None:
    source_directory = str(Path(__file__).parents[1] / "src")
    subprocess.check_call(
        [sys.executable, "-c", SCRIPT], env=os.environ | {"PYTHONPATH": source_directory}
    )


@pytest.mark.parametrize(("seed", "is_seeded"), [(None, 0), (7, 1), (2**31, 1), ([7, 8], 1)])
def test_numpy_gets_the_seed_of_the_request_unless_the_script_has_seeded_it(
    seed: int | list[int] | None, is_seeded: int
) -> None:
    np.random.seed(seed)
    seeds.RandomState().restore_generators(5)
    assert (np.random.random() != np.random.RandomState([0, 5]).random()) == is_seeded


def test_numpy_gets_the_seed_of_the_request_after_a_draw_without_a_seed() -> None:
    np.random.seed(None)
    np.random.random(1000)
    seeds.RandomState().restore_generators(5)
    assert np.random.random() == np.random.RandomState([0, 5]).random()


@pytest.mark.parametrize("seed", [0, 7, 2**31, [7, 8]])
@pytest.mark.parametrize("draw_count", [1, 312, 313, 1_000_000])
def test_numpy_keeps_the_seed_of_the_script_after_draws(
    seed: int | list[int], draw_count: int
) -> None:
    np.random.seed(seed)
    np.random.random(draw_count)
    seeds.RandomState().restore_generators(5)
    assert np.random.random() == np.random.RandomState(seed).random(draw_count + 1)[-1]
