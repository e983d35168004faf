"""Conversion between PyTorch modules and the safetensors files of a network."""

from collections.abc import Collection, Hashable, Mapping
from pathlib import Path

import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file

from fedledger_trainer.declarations import build_metadata, find_frozen_names


def save_model(model: torch.nn.Module, path: Path, names: Collection[str] | None = None) -> None:
    """Write the parameters and buffers of model to a safetensors file at path.

    names selects the tensors. By default, tied weights are written once,
    and the file tells fedledger which tensors are frozen and which are embeddings.
    A sparse tensor is written as a dense one.
    State that is no tensor, such as a dictionary from get_extra_state, is not written.
    """
    state, metadata = select_tensors(model.state_dict()), None
    if names is None:
        names = set(find_owners(state, ()).values())
        metadata = build_metadata(model, names)
    # safetensors requires contiguous tensors that share no memory.
    save_file(
        {name: state[name].cpu().clone(memory_format=torch.contiguous_format) for name in names},
        path,
        metadata,
    )


def load_model(
    model: torch.nn.Module,
    path: Path,
    frozen_base_path: Path | None = None,
    *,
    accepts_adapter: bool = True,
) -> list[str]:
    """Load the safetensors file at path into model, and return the names in the file.

    It also loads the frozen base that the file names, by default from the directory of path.
    With accepts_adapter, a file without a base may lack all frozen parameters of model.
    Unlike load_state_dict, it accepts one name for tied weights, and complex numbers as pairs.
    """
    tensors, whole_state = load_file(path), model.state_dict(keep_vars=True)
    file_names, optional_names = list(tensors), set()
    frozen_parameters = {name for name, p in model.named_parameters() if not p.requires_grad}
    if frozen_base_path := frozen_base_path or _find_frozen_base(Path(path)):
        tensors |= load_file(frozen_base_path)
    elif accepts_adapter and frozen_parameters.isdisjoint(tensors):
        optional_names = find_frozen_names(model)
    state = select_tensors(whole_state)
    for name in tensors.keys() & state.keys():
        if state[name].is_complex() and not tensors[name].is_complex():
            tensors[name] = torch.view_as_complex(tensors[name].clone())
        if whole_state[name].layout != torch.strided:
            tensors[name] = _convert_layout(tensors[name], whole_state[name])
    owners = find_owners(state, tensors)
    other_state = {name: value for name, value in whole_state.items() if name not in state}
    result = model.load_state_dict(tensors | other_state, strict=False)
    missing_names = [
        name
        for name in result.missing_keys
        if owners.get(name) not in tensors and name not in optional_names
    ]
    unexpected_names = [name for name in result.unexpected_keys if name in tensors]
    if missing_names or unexpected_names:
        raise RuntimeError(
            f"{path} does not match the model: missing tensors {missing_names}, "
            f"unexpected tensors {unexpected_names}"
        )
    return file_names


def _find_frozen_base(path: Path) -> Path | None:
    with safe_open(path, "pt") as file:
        digest = (file.metadata() or {}).get("fedledger_frozen_base")
    return path.with_name(f"frozen-base-{digest}.safetensors") if digest else None


def _convert_layout(dense: torch.Tensor, target: torch.Tensor) -> torch.Tensor:
    """Return dense in the layout of target, which gets room for its specified elements."""
    if dense.shape != target.shape:
        return dense  # load_state_dict reports the mismatch.
    if target.is_mkldnn:
        return dense.to_mkldnn()
    if target.layout == torch.sparse_coo:
        return dense.to_sparse(target.sparse_dim())
    block_size = None
    if target.layout in (torch.sparse_bsr, torch.sparse_bsc):
        end = target.values().dim() - target.dense_dim()
        block_size = target.values().shape[end - 2 : end]
    sparse = dense.to_sparse(
        layout=target.layout, blocksize=block_size, dense_dim=target.dense_dim()
    )
    with torch.no_grad():
        target.resize_as_sparse_(sparse)
    return sparse


def select_tensors(state: Mapping[str, object]) -> dict[str, torch.Tensor]:
    """Return the tensors of state, with dense copies of sparse ones."""
    return {
        name: value if value.layout == torch.strided else value.to_dense()
        for name, value in state.items()
        if isinstance(value, torch.Tensor)
    }


def find_owners(
    state: Mapping[str, torch.Tensor], preferred_names: Collection[str]
) -> dict[str, str]:
    """Map each name to that of a tensor that holds all its elements, usually the same name."""
    owners = {name: name for name in state}
    names = [name for name in state if not torch.nn.parameter.is_lazy(state[name])]
    names.sort(key=lambda name: (not _covers_storage(state[name]), name not in preferred_names))
    region_owners: dict[Hashable, str] = {}
    for name in names:
        tensor = state[name]
        if tensor.numel() > 0:
            region: Hashable = (tensor.device, tensor.untyped_storage().data_ptr())
            if not _covers_storage(tensor) and region not in region_owners:
                region = (region, tensor.storage_offset(), tensor.shape, tensor.stride())
            owners[name] = region_owners.setdefault(region, name)
    return owners


def _covers_storage(tensor: torch.Tensor) -> bool:
    return tensor.nbytes == tensor.untyped_storage().nbytes() and 0 not in tensor.stride()
