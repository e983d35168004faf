"""Tests of the seed that the module random gets."""

import os
import subprocess
import sys
from pathlib import Path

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
