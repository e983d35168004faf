"""Tests of run_flower_client, with objects that have the methods of a NumPyClient."""

import json
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
import torch
from safetensors.numpy import load_file, save_file
from safetensors.torch import load_file as load_torch_file

import fault_classifier
from fedledger_trainer import FlowerContext, run_flower_client

Arrays = list[np.ndarray[Any, Any]]
Scalars = dict[str, Any]


class BaseClient:
    """Has a default that does nothing, in a module of Flower."""

    def evaluate(self, parameters: Arrays, config: Scalars) -> tuple[float, int, Scalars]:
        return 0.0, 0, {}

    evaluate.__module__ = "flwr.client.numpy_client"


class CountingClient(BaseClient):
    """Has 12 arrays, which sort differently as unpadded names, and one that is transposed."""

    def __init__(self, metrics: Scalars, example_count: int = 30) -> None:
        self.metrics, self.example_count = metrics, example_count

    def get_parameters(self, config: Scalars) -> Arrays:
        return [np.arange(6.0).reshape(2, 3).T, *(np.array(float(i)) for i in range(1, 12))]

    def fit(self, parameters: Arrays, config: Scalars) -> tuple[Arrays, int, Scalars]:
        assert [a.tolist() for a in parameters] == [a.tolist() for a in self.get_parameters({})]
        for array in parameters:
            array += config["server_round"] * config["step_count"]
        return parameters, self.example_count, self.metrics


class EvaluatingClient(CountingClient):
    def evaluate(self, parameters: Arrays, config: Scalars) -> tuple[float, int, Scalars]:
        return float(parameters[11]), 5, {"accuracy": 0.75, "recall": 0.5}


def run_client(request_path: Path, client: object, **fields: object) -> object:
    directory = request_path.parent
    request_path.write_text(json.dumps(json.loads(request_path.read_text()) | fields))
    run_flower_client(lambda _: client, ["--initial-model", str(directory / "base.safetensors")])
    run_flower_client(lambda _: client, [])
    return json.loads((directory / "result.json").read_text())


def test_fit_gets_the_arrays_in_order_and_returns_its_metrics(request_path: Path) -> None:
    client = SimpleNamespace(numpy_client=CountingClient({"train_loss": 0.5, "f1": 1, "id": "a"}))
    expected = {"loss": 0.5, "example_count": 30, "metrics": {"f1": 1, "id": None}}
    assert run_client(request_path, client) == expected
    trained = load_file(request_path.parent / "trained.safetensors")
    assert trained["parameters.0000"].tolist() == [[35, 38], [36, 39], [37, 40]]
    assert trained["parameters.0011"].tolist() == 46


def test_evaluate_supplies_the_loss_and_declared_metrics_of_the_base(request_path: Path) -> None:
    assert run_client(request_path, EvaluatingClient({}), metrics=["accuracy"]) == {
        "loss": 11,
        "example_count": 30,
        "metrics": {"accuracy": 0.75},
        "tasks": ["evaluate"],
    }


def test_evaluate_scores_a_candidate(request_path: Path) -> None:
    result = run_client(request_path, EvaluatingClient({}), task="evaluate")
    assert result == {"held_out_loss": 11, "tasks": ["evaluate"]}


def test_zero_examples_are_no_data(request_path: Path) -> None:
    assert run_client(request_path, CountingClient({}, example_count=0)) == {"no_data": True}


def test_context_has_the_data_path_and_both_configurations(request_path: Path) -> None:
    contexts = []

    def create_client(context: FlowerContext) -> CountingClient:
        contexts.append(context)
        return CountingClient({})

    arguments = ["--initial-model", str(request_path.parent / "base.safetensors")]
    run_flower_client(create_client, [*arguments, "--data-path", "sample.csv"])
    run_flower_client(create_client, [], node_config={"partition-id": 3})
    data_path = str(request_path.parent / "data.csv")
    assert contexts == [
        FlowerContext({"data-path": "sample.csv"}, {}),
        FlowerContext({"partition-id": 3, "data-path": data_path}, {"step_count": 5}),
    ]


def test_parameter_names_give_the_file_of_a_torch_module(request_path: Path) -> None:
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2))
    names, arrays = list(model.state_dict()), [v.numpy() for v in model.state_dict().values()]
    client = SimpleNamespace(fit=lambda arrays, _: ([array + 1 for array in arrays], 1, {}))
    for arguments in ["--initial-model", str(request_path.parent / "base.safetensors")], []:
        run_flower_client(
            lambda _: client, arguments, initial_parameters=arrays, parameter_names=names
        )
    model.load_state_dict(load_torch_file(request_path.parent / "trained.safetensors"))
    assert model.state_dict()["1.running_var"].tolist() == [2, 2]
    assert model.state_dict()["1.num_batches_tracked"].tolist() == 1


@pytest.mark.parametrize(
    ("name", "client", "expected_message"),
    [
        ("parameters.0000", object(), "expected an object with the method fit"),
        ("parameters.0000", SimpleNamespace(fit=lambda a, _: a), "fit must return a tuple"),
        ("parameters.0000", SimpleNamespace(fit=lambda a, _: (a * 2, 1, {})), "has 2 arrays"),
        ("weight", CountingClient({}), "write the initial model with this script"),
    ],
)
def test_mismatch_is_named(
    request_path: Path, name: str, client: object, expected_message: str
) -> None:
    save_file({name: np.zeros(1)}, request_path.parent / "base.safetensors")
    with pytest.raises((TypeError, ValueError), match=expected_message):
        run_flower_client(lambda _: client, [])
    assert not (request_path.parent / "result.json").exists()


def test_example_learns_a_linear_rule(tmp_path: Path) -> None:
    features = np.random.default_rng(1).normal(size=(500, fault_classifier.FEATURE_COUNT))
    np.savetxt(tmp_path / "a.csv", np.c_[features, features[:, 0] > 0], delimiter=",")
    client = fault_classifier.FaultClassifier(str(tmp_path / "a.csv"))
    parameters, example_count, _ = client.fit([np.zeros(features.shape[1]), np.zeros(1)], {})
    assert example_count == 400
    assert client.evaluate(parameters, {})[2]["accuracy"] > 0.9
