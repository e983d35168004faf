"""The audit of a round's blobs and model files."""

from fedledger_audit.aggregation_rules import compute_bound_reduction
from fedledger_audit.archive import ContinuousArchive
from fedledger_audit.encodings import hash_unit_in_round
from fedledger_audit.errors import require, require_equal
from fedledger_audit.frozen_base import FrozenBaseReader
from fedledger_audit.genesis_records import NO_DITHERED_COPIES, ZERO, FrozenBase, ModelHashes
from fedledger_audit.ledger_records import Manifest
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.model import Layout
from fedledger_audit.optimizer import compute_weight
from fedledger_audit.reader import Reader
from fedledger_audit.rounds import list_included
from fedledger_audit.tasks import RoundResult

FILE_NAMES = ("model", "8-bit copy", "optimizer state")


def fetch_model_files(reader: Reader, layout: Layout, hashes: ModelHashes) -> list[bytes]:
    """Returns the three files. The 8-bit copy is no larger than the model file."""
    max_size = max(layout.model_size, layout.get_optimizer_size(hashes.second_moments))
    return [
        reader.fetch_content(f"/v1/models/{digest.hex()}", digest, max_size)
        for digest in hashes.list_files()
    ]


def verify_frozen_base(reader: Reader, base: FrozenBase | None, model: ModelHashes) -> None:
    """Reads each base once per audit."""
    require_equal(model.frozen_base, base.hash if base else ZERO, "the frozen base of the model")
    if base and base not in reader.verified_bases:
        FrozenBaseReader(reader.sources, base).verify_file()
        reader.verified_bases.add(base)


def verify_content(reader: Reader, result: RoundResult, manifest: Manifest) -> None:
    """Verifies the base model and the blobs, and recomputes the result without fetching it."""
    layout = Layout(result.config.schema)
    verify_frozen_base(reader, result.config.schema.frozen_base, manifest.base_model)
    model_file, quantized_file, optimizer_file = fetch_model_files(
        reader, layout, manifest.base_model
    )
    base = layout.decode_model(model_file, optimizer_file, manifest.base_model.second_moments)
    is_derived = layout.is_copy_derived(base, quantized_file)
    require(is_derived, "the 8-bit copy of the base model does not derive from that model")
    dithered = manifest.base_model.dithered
    if dithered != NO_DITHERED_COPIES:
        derived = layout.hash_dithered_copies(quantized_file)
        require_equal(dithered, derived, "the dithered copies of the base model")
    included_units = {
        update.unit for update in list_included(manifest.updates, manifest.exclusions)
    }
    parameters = result.config.parameters
    total, total_weight = layout.decode_blob(bytes(layout.blob_size)), 0
    for update in manifest.updates:
        path = f"/v1/blobs/{manifest.round}/{update.unit.hex()}"
        blob = reader.fetch_content(path, update.blob, layout.blob_size)
        unit_digest = hash_unit_in_round(manifest.base_model.model, manifest.round, update.unit)
        steps = layout.decode_blob(blob, unit_digest[0])
        norms = layout.compute_squared_norms(steps)
        require_equal(update.squared_norms, norms, f"squared_norms of unit {update.unit.hex()}")
        if update.unit in included_units:
            weight = compute_weight(parameters, update.example_count, unit_digest)
            total += steps if weight == 1 else weight * steps
            total_weight += weight
    if isinstance(reader.sources, ContinuousArchive):
        reader.sources.finish_pack()
    if result.summary.outcome != "aggregated":
        return
    certified, reduction = result.summary.model, manifest.base_model.bound_reduction
    included = [u.squared_norms for u in manifest.updates if u.unit in included_units]
    next_reduction = compute_bound_reduction(result.config, reduction, included)
    require_equal(certified.bound_reduction, next_reduction, "the certified bound_reduction")
    model, files = base, (model_file, quantized_file, optimizer_file)
    if included:
        layout.invert_rotations(total, manifest.round)
        model = layout.compute_next_model(base, total, total_weight, parameters, reduction)
        files = layout.encode_model(model, quantized_file)
        dithered = NO_DITHERED_COPIES
        if parameters.dithered_copies:
            dithered = layout.hash_dithered_copies(files[1])
    for name, certified_hash, data in zip(FILE_NAMES, certified.list_files(), files, strict=True):
        require_equal(certified_hash, hash_bytes(data), f"the certified hash of the {name}")
    require_equal(certified.second_moments, model.has_second_moments, "the certified kind of state")
    require_equal(certified.dithered, dithered, "the certified dithered copies")
    require_equal(certified.frozen_base, manifest.base_model.frozen_base, "the certified base")
