"""The sections "Genesis and height 0" and "Applying a block" of protocol.md."""

from dataclasses import dataclass, replace

from fedledger_audit import vrf
from fedledger_audit.codec import DEPOT_COUNT, has_extension
from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import (
    ZERO,
    Config,
    GenesisFile,
    ModelHashes,
    Retention,
    UnitRegistry,
    ValidatorSet,
)
from fedledger_audit.governance import Governor
from fedledger_audit.ledger_records import (
    AvailabilityCertificate,
    Block,
    Entry,
    Header,
    Manifest,
    ModelCertificate,
    Round,
    State,
    Summary,
)
from fedledger_audit.merkle import compute_root, hash_bytes, hash_header, hash_value
from fedledger_audit.proposal_records import (
    NO_CANDIDATE,
    AbandonRound,
    Governance,
    Release,
    ReplaceModel,
    RollBack,
    RoundModel,
    SetTimeOffset,
    SignedProposal,
)
from fedledger_audit.release import (
    ReleaseRule,
    compute_interval,
    count_min_scoring_rounds,
    start_recovery,
    start_release,
)
from fedledger_audit.rounds import (
    UpdateSet,
    compute_median_loss,
    compute_unit_gaps,
    draw_sample,
    list_included,
)
from fedledger_audit.signatures import QUORUM, build_message, verify_multi_signature
from fedledger_audit.units import UnitHasher
from fedledger_audit.validation import check_range
from fedledger_audit.versions import check_version_rules, merge_action
from fedledger_audit.windows import VoidRanges, scale_retention

MODEL_THRESHOLD = 3
MAX_DEMOTED_DEPOTS = 2
MAX_TIME_MS = 253_402_300_799_999


@dataclass(frozen=True)
class RoundResult:
    """A recomputed summary. Skipped round numbers have no manifest."""

    summary: Summary
    manifest: Manifest | None
    config: Config


@dataclass
class BlockEffects:
    """What the entries of one block have done so far."""

    is_cutoff: bool
    has_update: bool = False
    is_abandoned: bool = False
    certified_model: ModelHashes | None = None


class Chain:
    """The verified chain. It starts at height 0 or at a block that opens a round.

    After an error from apply_block, the chain must not be used again.
    """

    def __init__(
        self,
        file: GenesisFile,
        header: Header,
        state: State,
        validators: ValidatorSet,
        update_set: UpdateSet,
    ) -> None:
        self.network_id = file.network_id
        self.initial_model = file.genesis.model.model
        self.header = header
        self.state = state
        self.validators = validators
        self.update_set = update_set
        self.governor = update_set.governor
        self.manifest: Manifest | None = None
        self.void_ranges = VoidRanges()
        self.unit_hasher = UnitHasher()

    def apply_block(self, block: Block) -> list[RoundResult]:
        """Applies a block that Log.verify_block accepts, and returns the finished rounds."""
        header, entries = block.header, block.entries
        require_equal(header.height, self.header.height + 1, "header.height")
        require_equal(header.parent, hash_header(self.header), "header.parent")
        check_range(header.time_ms, self.header.time_ms + 1, MAX_TIME_MS, "header.time_ms")
        check_range(header.proposer, 0, DEPOT_COUNT - 1, "header.proposer")
        current = self.state.round
        effects = BlockEffects(current.phase == "open" and header.time_ms >= current.deadline_ms)
        for entry in entries:
            self._apply_entry(entry, header, effects)
        if self.state.version > 1:
            self._reveal_seed(header)
        closed_manifest = None
        if effects.is_cutoff or (effects.is_abandoned and current.phase == "open"):
            self.manifest = self.update_set.close_round(header, self.state.version)
            closed_manifest = self.manifest
            closed = replace(current, phase="aggregating", manifest=hash_value(self.manifest))
            self.state = replace(self.state, round=closed)
        results = self._record_outcome(header, effects)
        self._record_closing(current.number, closed_manifest)
        self._finish_block(header)
        return results

    def _record_closing(self, old_number: int, manifest: Manifest | None) -> None:
        self.state = replace(self.state, closed_round=0, unit_gaps=None)
        if self.state.version > 3 and (manifest or self.state.round.number > old_number + 1):
            gaps = compute_unit_gaps(manifest) if manifest else None
            self.state = replace(self.state, closed_round=old_number, unit_gaps=gaps)

    def _verify_seed_proof(self, header: Header) -> bytes:
        seed = self.state.round.seed if self.state.next_seed == ZERO else self.state.next_seed
        alpha = build_message("seed", self.network_id, seed)
        vrf_key = self.governor.roster[header.proposer].vrf_key
        return hash_bytes(vrf.verify_proof(vrf_key, alpha, header.seed_proof))

    def _list_seed_order(self) -> list[int]:
        demoted = [index for index in range(DEPOT_COUNT) if self.state.demoted_depots >> index & 1]
        check_range(len(demoted), 0, MAX_DEMOTED_DEPOTS, "the number of demoted depots")
        others = [index for index in range(DEPOT_COUNT) if index not in demoted]
        first = self.state.round.number % len(others)
        return others[first:] + others[:first] + demoted

    def _demote_silent_depot(self) -> None:
        state = self.state
        is_silent = state.revealed_seed_priority < DEPOT_COUNT
        if state.version > 3 and state.round.phase != "genesis" and is_silent:
            is_full = state.demoted_depots.bit_count() == MAX_DEMOTED_DEPOTS
            demoted = (0 if is_full else state.demoted_depots) | 1 << self._list_seed_order()[0]
            self.state = replace(state, demoted_depots=demoted)

    def _reveal_seed(self, header: Header) -> None:
        priority = DEPOT_COUNT - self._list_seed_order().index(header.proposer)
        if priority > self.state.revealed_seed_priority:
            seed = self._verify_seed_proof(header)
            self.state = replace(self.state, revealed_seed=seed, revealed_seed_priority=priority)
        else:
            require_equal(len(header.seed_proof), 0, "the size of header.seed_proof")

    def _apply_entry(self, entry: Entry, header: Header, effects: BlockEffects) -> None:
        current = self.state.round
        is_finished = effects.is_abandoned or effects.certified_model is not None
        require(self.state.version > 1 or not has_extension(entry), "an entry needs version 2")
        match entry:
            case AvailabilityCertificate():
                is_open = current.phase == "open" and not effects.is_cutoff and not is_finished
                require(is_open, "the block has an update after the cutoff")
                self.update_set.add_update(entry, self.network_id)
                if self.state.version > 1:
                    vrf.check_key_strength(entry.envelope.envelope.unit)
                effects.has_update = True
            case ModelCertificate():
                is_expected = current.phase == "aggregating" and not is_finished
                require(is_expected, "the block certifies a model outside the aggregating phase")
                self._verify_model_certificate(entry)
                effects.certified_model = entry.statement.model
            case SignedProposal():
                self.governor.authorize_proposal(
                    entry, self.network_id, current.number, header.time_ms
                )
                check_version_rules(entry.proposal, self.state.version)
                self._verify_staging(entry)
                action = merge_action(entry.proposal, self.governor.next_config)
                if isinstance(action, AbandonRound):
                    require(
                        action.round == current.number != 0, "the abandoned round is not current"
                    )
                    require(
                        not is_finished and not effects.has_update,
                        "an abandonment follows an update, a model or another abandonment",
                    )
                    effects.is_abandoned = True
                elif isinstance(action, SetTimeOffset):
                    require(self.state.version > 1, "a time offset needs version 2")
                    min_offset = self.state.time_offset_ms + 1
                    check_range(action.offset_ms, min_offset, header.time_ms, "the time offset")
                    self.state = replace(self.state, time_offset_ms=action.offset_ms)
                elif isinstance(action, Retention):
                    self.state = replace(self.state, retention=action)
                    if self.state.version > 1:
                        period = self.governor.next_config.parameters.round_period_ms
                        self.state = replace(self.state, retention_period_ms=period)
                else:
                    self.governor.apply_action(action, self.state, header.time_ms)

    def _verify_staging(self, signed: SignedProposal) -> None:
        installs_model = isinstance(signed.proposal.action, RollBack | ReplaceModel)
        require_equal(
            signed.attestations is not None,
            installs_model and self.state.version > 1,
            "the presence of the proposal's attestations",
        )
        if signed.attestations is not None:
            keys = [depot.store_key for depot in self.governor.roster]
            message = build_message("staging", self.network_id, hash_value(signed.proposal))
            verify_multi_signature(keys, message, signed.attestations, QUORUM, "the staged model")

    def _verify_model_certificate(self, certificate: ModelCertificate) -> None:
        statement = certificate.statement
        require_equal(statement.round, self.state.round.number, "the certified round")
        require_equal(statement.manifest, self.state.round.manifest, "the certified manifest")
        message = build_message("model", self.network_id, statement)
        keys = [depot.store_key for depot in self.governor.roster]
        verify_multi_signature(
            keys, message, certificate.attestations, MODEL_THRESHOLD, "the model certificate"
        )

    def _record_outcome(self, header: Header, effects: BlockEffects) -> list[RoundResult]:
        old, config, manifest = self.state.round, self.governor.config, self.manifest
        if old.phase == "genesis":
            self._open_round(header, None)
            return []
        if effects.is_abandoned:
            reason = "abandoned"
        elif effects.is_cutoff and len(self.update_set.updates) < config.parameters.min_updates:
            reason = "too_few_updates"
        elif effects.certified_model is not None:
            reason = ""
        else:
            if self.state.version == 1:
                require_equal(len(header.seed_proof), 0, "the size of header.seed_proof")
            return []
        assert manifest is not None
        included = [] if reason else list_included(manifest.updates, manifest.exclusions)
        summary = Summary(
            version=manifest.version,
            index=self.state.summary_count,
            first_round=old.number,
            round=old.number,
            outcome="void" if reason else "aggregated",
            reason=reason,
            sampled_count=old.sampled_count,
            committed_count=len(manifest.updates),
            included_count=len(included),
            median_loss=compute_median_loss(included),
            manifest=old.manifest,
            model=effects.certified_model or old.base_model,
            config=manifest.config,
            open_height=old.open_height,
            height=header.height,
            time_ms=header.time_ms,
            previous=self.state.last_summary,
            time_offset_ms=self.state.time_offset_ms,
        )
        summary = self._advance_release(summary, manifest)
        self._open_round(header, summary)
        results = [RoundResult(summary, manifest, config)]
        if self.state.round.number > old.number + 1:
            results.append(RoundResult(self._summarize_skipped(summary), None, config))
        last = results[-1].summary
        self.state = replace(
            self.state, summary_count=last.index + 1, last_summary=hash_value(last)
        )
        return results

    def _advance_release(self, summary: Summary, manifest: Manifest) -> Summary:
        if self.state.release is None:
            return summary
        governor = self.governor
        parameters = governor.config.parameters
        counts = len(governor.units.active), summary.sampled_count
        interval = compute_interval(parameters.release_interval, *counts)
        released, version = self.state.release.released, self.state.version
        is_initial = released.round == 0 or (
            version > 2 and released.model.model == self.initial_model
        )
        rule = ReleaseRule(
            self.state.release,
            interval,
            count_min_scoring_rounds(*counts),
            version,
            is_trained=parameters.pretrained or not is_initial,
        )
        summary = rule.finish_round(summary, manifest, governor.release_actions)
        self.state = replace(self.state, release=rule.state)
        return summary

    def _open_release(
        self, initial: Release, finished: Summary | None, *, is_replaced: bool
    ) -> None:
        release, opened = self.state.release or initial, self.state.round
        if is_replaced:
            release = replace(release, candidate=NO_CANDIDATE, age=0, replaced_round=opened.number)
        if finished and finished.decision and finished.decision.effect == "returned":
            opened = replace(opened, base_model=release.released.model)
        self.state = replace(self.state, round=opened, release=release)

    def _summarize_skipped(self, finished: Summary) -> Summary:
        return replace(
            finished,
            index=finished.index + 1,
            first_round=finished.round + 1,
            round=self.state.round.number - 1,
            outcome="void",
            reason="skipped",
            sampled_count=0,
            committed_count=0,
            included_count=0,
            median_loss=0,
            manifest=ZERO,
            open_height=finished.height,
            previous=hash_value(finished),
            decision=None,
            released=None,
        )

    def _announce_sample(
        self, new_seed: bytes, old_units: UnitRegistry
    ) -> tuple[bytes, UnitRegistry]:
        """Returns the seed and the units of the opening round, and announces the next sample."""
        units = self.governor.units
        if self.state.version == 1:
            return new_seed, units
        seed, next_seed, sample_units = self.state.next_seed, new_seed, old_units
        if seed == ZERO:
            seed, next_seed, sample_units = new_seed, hash_bytes(new_seed), units
        self.state = replace(
            self.state,
            next_seed=next_seed,
            next_sample_threshold=draw_sample(next_seed, units, self.governor)[1],
            sample_units=ZERO if sample_units == units else self.state.units,
        )
        return seed, sample_units

    def _open_round(self, header: Header, finished: Summary | None) -> None:
        model = finished.model if finished else self.state.round.base_model
        old, previous = self.state.round, self.governor
        seed = (
            self._verify_seed_proof(header) if self.state.version == 1 else self.state.revealed_seed
        )
        self._demote_silent_depot()
        self.governor = previous.build_successor()
        version = self.governor.activate_upgrade(previous.roster) or self.state.version
        if self.state.release and (self.state.version, version) == (2, 3):
            self.state = replace(self.state, release=start_recovery(self.state.release))
        self.state = replace(
            self.state, version=version, revealed_seed=ZERO, revealed_seed_priority=0
        )
        parameters = self.governor.config.parameters
        period = parameters.round_period_ms
        anchor = old.deadline_ms
        if old.phase == "genesis":
            anchor = header.time_ms
        elif period != previous.config.parameters.round_period_ms:
            anchor = min(anchor, header.time_ms)
        earliest_deadline = header.time_ms + parameters.min_round_duration_ms
        period_count = max(1, (earliest_deadline - anchor + period - 1) // period)
        seed, sample_units = self._announce_sample(seed, previous.units)
        sample, threshold = draw_sample(seed, sample_units, self.governor)
        if finished:
            self.void_ranges.record_outcome(finished, old.number + period_count)
        replay_start = self.void_ranges.find_window_start(
            old.number + period_count, parameters.replay_window, counts_void=True
        )
        opened = Round(
            number=old.number + period_count,
            phase="open",
            open_height=header.height,
            open_time_ms=header.time_ms,
            deadline_ms=anchor + period_count * period,
            seed=seed,
            sample_threshold=threshold,
            sampled_count=len(sample),
            base_model=previous.pending_model or model,
            replay_start=max(old.replay_start, replay_start),
            manifest=ZERO,
        )
        self.state = replace(self.state, round=opened)
        self.state = scale_retention(self.state, previous.config.parameters.round_period_ms, period)
        if version > 1:
            result = RoundModel(old.number, model, self.state.config)
            if target := previous.release_actions.rollback:
                config_hash = hash_value(self.governor.config)
                result = RoundModel(target.round, target.model, config_hash)
            interval = compute_interval(0, len(previous.units.active), old.sampled_count)
            initial = start_release(result, max(1, interval // 4))
            initial = replace(initial, replaced_round=old.number, override_round=old.number)
            self._open_release(initial, finished, is_replaced=previous.release_actions.is_replaced)
        self.update_set = UpdateSet(
            self.state.round, sample, self.governor, self.update_set.replays
        )
        self.manifest = None
        keys = tuple(depot.validator_key for depot in self.governor.roster)
        if keys != self.validators.keys:
            self.validators = ValidatorSet(self.validators.epoch + 1, header.height, keys)

    def _finish_block(self, header: Header) -> None:
        state, governor = self.state, self.governor

        def advance_retention(first_round: int, round_count: int) -> int:
            if round_count == 0:
                return first_round
            find_start = self.void_ranges.find_window_start
            return max(first_round, find_start(state.round.number, round_count, counts_void=False))

        blobs_from = advance_retention(state.blobs_retained_from, state.retention.blob_rounds)
        void_start = self.void_ranges.find_void_start(
            state.retention.blob_rounds, blobs_from, state.version
        )
        self.state = replace(
            state,
            config=hash_value(governor.config),
            roster=hash_value(tuple(governor.roster)),
            units=self.unit_hasher.hash_units(governor.units, state.version),
            governance=hash_value(governor.build_governance()),
            void_ranges=self.void_ranges.compute_hash(),
            blobs_retained_from=blobs_from,
            void_blobs_retained_from=max(state.void_blobs_retained_from, void_start),
            models_retained_from=advance_retention(
                state.models_retained_from, state.retention.model_rounds
            ),
        )
        require_equal(header.version, self.state.version, "header.version")
        require_equal(header.state, hash_value(self.state), "header.state")
        require_equal(header.update_count, len(self.update_set.updates), "header.update_count")
        require_equal(header.epoch, self.validators.epoch, "header.epoch")
        require_equal(header.validators, hash_value(self.validators), "header.validators")
        self.header = header


def start_chain(file: GenesisFile) -> Chain:
    """Returns the chain at height 0."""
    genesis, network_id = file.genesis, file.network_id
    units, unit_hasher = UnitRegistry(genesis.units, ()), UnitHasher()
    governance = Governance(0, (0,) * DEPOT_COUNT, (), hash_value(genesis.config))
    validators = ValidatorSet(0, 0, tuple(depot.validator_key for depot in genesis.depots))
    first = Round(0, "genesis", 0, 0, 0, network_id, ZERO, 0, genesis.model, 0, ZERO)
    state = State(
        version=genesis.version,
        round=first,
        config=hash_value(genesis.config),
        roster=hash_value(genesis.depots),
        units=unit_hasher.hash_units(units, genesis.version),
        governance=hash_value(governance),
        summary_count=0,
        last_summary=ZERO,
        retention=genesis.retention,
        blobs_retained_from=0,
        models_retained_from=0,
    )
    if genesis.version > 1:
        initial = RoundModel(0, genesis.model, state.config)
        state = replace(state, release=start_release(initial))
    header = Header(
        version=genesis.version,
        height=0,
        time_ms=0,
        parent=network_id,
        proposer=0,
        entry_count=0,
        entries_root=compute_root([]),
        seed_proof=b"",
        state=hash_value(state),
        update_count=0,
        epoch=0,
        validators=hash_value(validators),
    )
    governor = Governor(genesis.config, genesis.depots, units, governance)
    chain = Chain(file, header, state, validators, UpdateSet(first, set(), governor, {}))
    chain.unit_hasher = unit_hasher
    return chain
