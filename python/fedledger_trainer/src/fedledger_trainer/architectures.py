"""Identifies the architectures of a trainer, and selects the one that a model file has."""

import hashlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import torch

from fedledger_trainer.declarations import find_frozen_names
from fedledger_trainer.model_files import find_owners, load_model, select_tensors

ModelType = TypeVar("ModelType", bound=torch.nn.Module)


def list_architectures(models: Sequence[torch.nn.Module]) -> list[str]:
    """Return the identifiers of the files that models load.

    Tied weights give a second one, for a file with all their names, and frozen tensors one for a
    file without them. A lazy module gives none.
    """
    architectures: list[str] = []
    adapters: list[str] = []
    for index, model in enumerate(models):
        state = select_tensors(model.state_dict())
        if any(torch.nn.parameter.is_lazy(tensor) for tensor in state.values()):
            continue
        names = set(find_owners(state, ()).values())
        architecture = _hash_shapes({name: state[name] for name in names})
        if architecture in architectures:
            raise ValueError(
                f"model {index} has the tensor names and shapes of an earlier one, "
                "so no model file can select it; rename one of its tensors"
            )
        architectures += dict.fromkeys([architecture, _hash_shapes(state)])
        adapters.append(_hash_shapes({n: state[n] for n in names - find_frozen_names(model)}))
    return list(dict.fromkeys(architectures + adapters))


def load_matching_model(
    models: Sequence[ModelType], path: Path, frozen_base_path: Path | None = None
) -> tuple[ModelType, list[str]]:
    """Load the file at path into the first of models that matches, and return it and the names.

    A model that has exactly those tensors precedes one for which they are an adapter.
    """
    errors = {}
    for accepts_adapter in (False, True) if len(models) > 1 else (True,):
        for index, model in enumerate(models):
            try:
                names = load_model(model, path, frozen_base_path, accepts_adapter=accepts_adapter)
                return model, names
            except RuntimeError as error:
                errors[index] = f"model {index}: {error}"
    raise RuntimeError(
        "no model of run_trainer has the architecture of the file; during a change of the "
        "architecture, pass a list of the new and the old one\n" + "\n".join(errors.values())
    )


def _hash_shapes(tensors: Mapping[str, torch.Tensor]) -> str:
    lines = ""
    for name in sorted(tensors):
        # A network holds a complex number as a pair.
        shape = [*tensors[name].shape, *([2] if tensors[name].is_complex() else [])]
        if str(tensors[name].dtype).endswith("_x2"):  # A file counts both packed elements.
            shape[-1] *= 2
        lines += f"{name} [{','.join(map(str, shape))}]\n"
    return hashlib.sha256(lines.encode()).hexdigest()[:16]
