"""Tests of saving and loading modules."""

from collections.abc import Callable
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import nn

from fedledger_trainer import load_model, run_trainer, save_model


def build_tied_model() -> nn.Module:
    model, matrix, flat_buffer = nn.Module(), torch.randn(2, 3), torch.randn(4)
    for name, tensor in {
        "row": matrix[1],
        "embedding": matrix,
        "head": matrix,
        "decoder": matrix.t(),
        "first_half": flat_buffer[:2],
        "second_half": flat_buffer[2:],
    }.items():
        model.register_parameter(name, nn.Parameter(tensor))
    return model


def test_tied_weights_are_saved_once_and_loaded_everywhere(tmp_path: Path) -> None:
    saved, loaded, path = build_tied_model(), build_tied_model(), tmp_path / "model"
    save_model(saved, path)
    assert sorted(load_model(loaded, path)) == ["embedding", "first_half", "second_half"]
    torch.testing.assert_close(loaded.state_dict(), saved.state_dict())


@pytest.mark.parametrize("tied_names", [["decoder"], ["decoder", "embedding", "head", "row"]])
def test_trained_model_has_the_names_of_the_base_model(
    request_path: Path, tmp_path: Path, tied_names: list[str]
) -> None:
    base_path = tmp_path / "base.safetensors"
    save_model(build_tied_model(), base_path, [*tied_names, "first_half", "second_half"])
    run_trainer(build_tied_model(), lambda _model, _request: 1.0, [])
    torch.testing.assert_close(load_file(tmp_path / "trained.safetensors"), load_file(base_path))


def test_missing_tensor_is_refused(tmp_path: Path) -> None:
    save_model(build_tied_model(), tmp_path / "model", ["head", "first_half"])
    with pytest.raises(RuntimeError, match=r"missing tensors \['second_half'\]"):
        load_model(build_tied_model(), tmp_path / "model")


def test_complex_numbers_are_loaded_from_pairs(tmp_path: Path) -> None:
    save_file({"weight": torch.tensor([[[1.0, 2.0]]])}, tmp_path / "model")
    model = nn.Linear(1, 1, bias=False, dtype=torch.complex64)
    load_model(model, tmp_path / "model")
    assert model.weight.tolist() == [[1 + 2j]]


def test_lazy_module_takes_its_shape_from_the_file(tmp_path: Path) -> None:
    save_model(nn.Linear(3, 1), tmp_path / "model")
    model = nn.LazyLinear(1)
    load_model(model, tmp_path / "model")
    assert model.weight.shape == (1, 3)


class LinearWithExtraState(nn.Linear):
    feature_version = 2

    def get_extra_state(self) -> dict[str, int]:
        return {"feature_version": self.feature_version}

    def set_extra_state(self, state: dict[str, int]) -> None:
        self.feature_version = state["feature_version"]


def test_state_that_is_no_tensor_stays_in_the_script(tmp_path: Path) -> None:
    saved, loaded = LinearWithExtraState(3, 1), LinearWithExtraState(3, 1)
    save_model(saved, tmp_path / "model")
    assert sorted(load_model(loaded, tmp_path / "model")) == ["bias", "weight"]
    assert (loaded.weight.tolist(), loaded.feature_version) == (saved.weight.tolist(), 2)


def test_sparse_buffer_is_saved_densely_and_stays_sparse(tmp_path: Path) -> None:
    saved, loaded = nn.Linear(2, 1), nn.Linear(2, 1)
    saved.register_buffer("adjacency", (2 * torch.eye(3)).to_sparse())
    loaded.register_buffer("adjacency", torch.ones(3, 3).to_sparse())
    save_model(saved, tmp_path / "model")
    load_model(loaded, tmp_path / "model")
    assert loaded.get_buffer("adjacency").is_sparse
    torch.testing.assert_close(loaded.get_buffer("adjacency").to_dense(), 2 * torch.eye(3))


@pytest.mark.filterwarnings("ignore:Sparse .* tensor support is in beta state")
@pytest.mark.parametrize("is_parameter", [False, True])
@pytest.mark.parametrize(
    "convert",
    [
        lambda dense: dense.to_sparse(1),
        lambda dense: dense.to_sparse_csr(),
        lambda dense: dense.to_sparse_csc(),
        lambda dense: dense.to_sparse_bsr((2, 1)),
        lambda dense: dense.to_sparse_bsc((1, 2)),
        lambda dense: torch.stack([dense, dense]).to_sparse_csr(),
        lambda dense: torch.stack([dense, dense], 2).to_sparse_csr(dense_dim=1),
    ],
)
def test_each_sparse_layout_loads_another_pattern(
    tmp_path: Path, convert: Callable[[torch.Tensor], torch.Tensor], is_parameter: bool
) -> None:
    saved, loaded = nn.Linear(2, 1), nn.Linear(2, 1)
    for model, dense in ((saved, 2 * torch.eye(4)), (loaded, torch.ones(4, 4))):
        sparse = convert(dense)
        model.adjacency = nn.Parameter(sparse) if is_parameter else nn.Buffer(sparse)
    save_model(saved, tmp_path / "model")
    load_model(loaded, tmp_path / "model")
    torch.testing.assert_close(loaded.state_dict()["adjacency"], saved.state_dict()["adjacency"])
