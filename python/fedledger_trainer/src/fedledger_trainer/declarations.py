"""What a module says about its tensors, and a safetensors file would not."""

import json
import re
from collections.abc import Collection

import torch

EMBEDDING_TYPES = (torch.nn.Embedding, torch.nn.EmbeddingBag)
STATISTIC_PATTERN = re.compile(r"(^|[._])((running|moving|ema)_[^.]+|num_batches_tracked)$")


def find_frozen_names(model: torch.nn.Module) -> set[str]:
    """Return the names of the state that training does not change.

    A parameter is frozen without requires_grad, and a buffer of quantized weights always is.
    Any other buffer is frozen if the nearest module around it that has weights has a frozen one.
    A running statistic is frozen only if all of those weights are.
    """
    state = model.state_dict(keep_vars=True)
    tensors = {name: value for name, value in state.items() if isinstance(value, torch.Tensor)}
    is_weight_frozen = {
        name: not tensor.requires_grad
        for name, tensor in tensors.items()
        if isinstance(tensor, torch.nn.Parameter)
        or (tensor.dtype.itemsize == 1 and tensor.dtype != torch.bool)
    }
    flags_by_module: dict[str, set[bool]] = {"": set()}
    for name, is_frozen in is_weight_frozen.items():
        for prefix in _list_prefixes(name):
            flags_by_module.setdefault(prefix, set()).add(is_frozen)

    def is_buffer_frozen(name: str) -> bool:
        flags = next(flags_by_module[p] for p in _list_prefixes(name) if p in flags_by_module)
        return flags == {True} if STATISTIC_PATTERN.search(name) else True in flags

    return {name for name in tensors if is_weight_frozen.get(name, is_buffer_frozen(name))}


def _list_prefixes(name: str) -> list[str]:
    """Return the names of the modules around a tensor, from the nearest to the root."""
    parts = name.split(".")
    return [".".join(parts[:length]) for length in reversed(range(len(parts)))]


def find_lookup_names(model: torch.nn.Module) -> set[str]:
    """Return the names of the embeddings. One that is tied to a dense layer trains all its rows."""
    dense_ids = {
        id(parameter)
        for module in model.modules()
        if not isinstance(module, EMBEDDING_TYPES)
        for parameter in module.parameters(recurse=False)
    }
    parameters = model.named_parameters(remove_duplicate=False)
    return {name for name, parameter in parameters if id(parameter) not in dense_ids}


def build_metadata(model: torch.nn.Module, names: Collection[str]) -> dict[str, str]:
    """Return the metadata of a file with the tensors names, which docs/training.md specifies."""
    return {
        "fedledger_frozen": json.dumps(sorted(find_frozen_names(model).intersection(names))),
        "fedledger_lookup_tables": json.dumps(sorted(find_lookup_names(model).intersection(names))),
        "format": "pt",
    }
