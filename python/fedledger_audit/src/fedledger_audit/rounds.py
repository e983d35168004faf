"""The updates, exclusions and manifest of one round."""

import math
from collections.abc import Iterable, Sequence
from itertools import pairwise

from fedledger_audit.codec import decode_float
from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import ZERO, Config
from fedledger_audit.ledger_records import (
    AvailabilityCertificate,
    BoundUsage,
    Checkpoint,
    CommittedUpdate,
    Exclusion,
    Header,
    Manifest,
    Round,
)
from fedledger_audit.merkle import compute_root, hash_leaf, hash_value
from fedledger_audit.metrics import Values, hash_statistics, parse_values
from fedledger_audit.release import MAX_SCORE
from fedledger_audit.signatures import build_message, verify_multi_signature, verify_signature

MAX_SQUARED_NORM = 1 << 32
CLIPPED_SQUARED_NORM = MAX_SQUARED_NORM // 16 * 15


def get_lower_median(sorted_values: Sequence[int]) -> int:
    return sorted_values[(len(sorted_values) - 1) // 2] if sorted_values else 0


def list_included(
    updates: Iterable[CommittedUpdate], exclusions: Iterable[Exclusion]
) -> list[CommittedUpdate]:
    excluded_units = {exclusion.unit for exclusion in exclusions}
    return [update for update in updates if update.unit not in excluded_units]


def compute_median_loss(updates: Iterable[CommittedUpdate]) -> int:
    losses = (update.loss for update in updates)
    return get_lower_median(sorted(losses, key=lambda bits: (float(decode_float(bits)), bits)))


class UpdateSet:
    """The committed updates of one task in one round."""

    def __init__(self, current: Round, sample: set[bytes], config: Config) -> None:
        self.round = current
        self.config = config
        self.sample = sample
        self.updates: dict[bytes, CommittedUpdate] = {}
        self.exclusions: dict[bytes, Exclusion] = {}
        self.metrics: dict[bytes, Values] = {}

    def add_update(self, certificate: AvailabilityCertificate, replayed_round: int) -> None:
        """replayed_round is the latest round of a replay window that has the blob, or 0."""
        envelope, norms = certificate.envelope.envelope, certificate.squared_norms
        unit, holders = envelope.unit, certificate.attestations.signers
        self.updates[unit] = CommittedUpdate(
            unit,
            envelope.blob,
            envelope.loss,
            norms,
            holders,
            envelope.score,
            envelope.example_count,
        )
        specs = self.config.parameters.metrics
        self.metrics[unit] = parse_values(specs, envelope.metrics, f"unit {unit.hex()}")
        groups = [group for group, norm in enumerate(norms) if norm > MAX_SQUARED_NORM]
        if groups:
            self.exclusions[unit] = Exclusion(unit, "l2_bound", groups[0], norms[groups[0]])
        elif replayed_round:
            self.exclusions[unit] = Exclusion(unit, "replayed_content", 0, replayed_round)

    def build_manifest(self, header: Header, version: int, task: str) -> Manifest:
        updates = tuple(self.updates[unit] for unit in sorted(self.updates))
        exclusions = tuple(self.exclusions[unit] for unit in sorted(self.exclusions))
        included = list_included(updates, exclusions)
        bound_usage = []
        for group in range(len(self.config.schema.groups)):
            norms = sorted(update.squared_norms[group] for update in included)
            clipped_count = sum(norm >= CLIPPED_SQUARED_NORM for norm in norms)
            bound_usage.append(BoundUsage(get_lower_median(norms), clipped_count))
        return Manifest(
            version=version,
            round=self.round.number,
            cutoff_height=header.height,
            cutoff_time_ms=header.time_ms,
            base_model=self.round.base_model,
            config=hash_value(self.config),
            sample=tuple(sorted(self.sample)),
            updates=updates,
            exclusions=exclusions,
            bound_usage=tuple(bound_usage),
            task=task,
            metrics=hash_statistics(
                self.config.parameters.metrics, [self.metrics[update.unit] for update in included]
            ),
        )

    def verify_certificate(
        self, certificate: AvailabilityCertificate, network_id: bytes, store_keys: Sequence[bytes]
    ) -> None:
        envelope, norms = certificate.envelope.envelope, certificate.squared_norms
        config, attestations = self.config, certificate.attestations
        subject = f"the update of unit {envelope.unit.hex()}"
        require_equal(envelope.round, self.round.number, f"the round of {subject}")
        require_equal(
            envelope.base_model, self.round.base_model.model, f"the base model of {subject}"
        )
        require(math.isfinite(decode_float(envelope.loss)), f"the loss of {subject} is not finite")
        require(envelope.score <= MAX_SCORE, f"the score of {subject} exceeds {MAX_SCORE}")
        require(envelope.unit in self.sample, f"{subject} is outside the sample")
        require(envelope.unit not in self.updates, f"{subject} is a duplicate")
        require_equal(len(norms), len(config.schema.groups), f"the norm count of {subject}")
        message = build_message("envelope", network_id, envelope)
        verify_signature(envelope.unit, message, certificate.envelope.signature, subject)
        quorum = config.parameters.write_quorum
        require_equal(attestations.signers.bit_count(), quorum, f"the holder count of {subject}")
        message = build_message("attestation", network_id, (envelope, norms))
        verify_multi_signature(
            store_keys, message, attestations, quorum, f"the attestation of {subject}"
        )


def compute_unit_gaps(manifests: Iterable[Manifest]) -> Checkpoint:
    """Returns the tree of the ranges between the units that have updates."""
    bounds = [
        ZERO,
        *sorted(update.unit for manifest in manifests for update in manifest.updates),
        ZERO,
    ]
    leaves = [hash_leaf(lower + upper) for lower, upper in pairwise(bounds)]
    return Checkpoint(len(leaves), compute_root(leaves))
