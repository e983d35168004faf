"""Identifies the architectures of a trainer, and selects the one that a model file has."""

import hashlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import torch

from fedledger_trainer.model_files import find_owners, load_model, select_tensors

ModelType = TypeVar("ModelType", bound=torch.nn.Module)


def list_architectures(models: Sequence[torch.nn.Module]) -> list[str]:
    """Return the identifiers of the files that models load.

    Tied weights give a second one, for a file with all their names. A lazy module gives none.
    """
    architectures: list[str] = []
    for index, model in enumerate(models):
        state = select_tensors(model.state_dict())
        if any(torch.nn.parameter.is_lazy(tensor) for tensor in state.values()):
            continue
        architecture = _hash_shapes({name: state[name] for name in find_owners(state, ()).values()})
        if architecture in architectures:
            raise ValueError(
                f"model {index} has the tensor names and shapes of an earlier one, "
                "so no model file can select it; rename one of its tensors"
            )
        architectures += dict.fromkeys([architecture, _hash_shapes(state)])
    return architectures


def load_matching_model(models: Sequence[ModelType], path: Path) -> tuple[ModelType, list[str]]:
    """Load the file at path into the first of models that matches, and return it and the names."""
    errors = []
    for index, model in enumerate(models):
        try:
            return model, load_model(model, path)
        except RuntimeError as error:
            errors.append(f"model {index}: {error}")
    raise RuntimeError(
        "no model of run_trainer has the architecture of the file; during a change of the "
        "architecture, pass a list of the new and the old one\n" + "\n".join(errors)
    )


def _hash_shapes(tensors: Mapping[str, torch.Tensor]) -> str:
    lines = ""
    for name in sorted(tensors):
        # A network holds a complex number as a pair.
        shape = [*tensors[name].shape, *([2] if tensors[name].is_complex() else [])]
        lines += f"{name} [{','.join(map(str, shape))}]\n"
    return hashlib.sha256(lines.encode()).hexdigest()[:16]
