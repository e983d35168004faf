"""The rules of protocol.md that each task follows for itself: its model, rounds and retention."""

from dataclasses import dataclass, replace

from fedledger_audit.errors import require, require_equal
from fedledger_audit.evaluators import lacks_approval
from fedledger_audit.genesis_records import ZERO, Config, Depot, ModelHashes, Parameters, Retention
from fedledger_audit.ledger_records import Header, Manifest, Round, State, Summary
from fedledger_audit.merkle import hash_value
from fedledger_audit.proposal_records import (
    NO_CANDIDATE,
    NO_REVIEW,
    Action,
    HoldRelease,
    Proposal,
    ReplaceModel,
    RollBack,
    RoundModel,
    SetEncoding,
)
from fedledger_audit.release import (
    ReleaseRule,
    compute_interval,
    count_min_scoring_rounds,
    start_recovery,
    start_release,
)
from fedledger_audit.rounds import UpdateSet, compute_median_loss, list_included
from fedledger_audit.task_records import PendingChanges, TaskState
from fedledger_audit.validation import check_config, check_range
from fedledger_audit.versions import hash_schema, set_encoding
from fedledger_audit.windows import VoidRanges, scale_retention

MAX_REPLAY_WINDOW = 2016
NETWORK_PARAMETERS = (
    "round_period_ms",
    "min_round_duration_ms",
    "write_quorum",
    "min_block_interval_ms",
    "view_timeout_ms",
    "max_clock_skew_ms",
    "repair_delay_ms",
    "time_zone",
    "private_stop_names",
    "aggregation_timeout_ms",
)


@dataclass(frozen=True)
class RoundResult:
    """A recomputed summary. Skipped round numbers have no manifest."""

    summary: Summary
    manifest: Manifest | None
    config: Config


def copy_network_parameters(config: Config, network: Config) -> Config:
    shared = {name: getattr(network.parameters, name) for name in NETWORK_PARAMETERS}
    return replace(config, parameters=replace(config.parameters, **shared))


class Task:
    """One task. state is complete only after seal_state."""

    def __init__(self, state: TaskState, config: Config, initial_model: bytes) -> None:
        self.state = state
        self.config = self.next_config = config
        self.initial_model = initial_model
        self.keys: frozenset[bytes] = frozenset()  # The list of eligible units.
        self.changes = PendingChanges()
        self.delayed_proposal: Proposal | None = None  # The replacement that state.delay names.
        self.update_set = UpdateSet(state.round, set(), config)
        self.manifest: Manifest | None = None
        self.certified_model: ModelHashes | None = None
        self.is_abandoned = False
        self.void_ranges = VoidRanges()
        self.replays: dict[bytes, int] = {}  # Maps a blob hash to its latest closed round.

    def set_phase(self, phase: str) -> None:
        self.state = replace(self.state, round=replace(self.state.round, phase=phase))

    def is_overdue(self, network_round: Round) -> bool:
        return self.manifest is not None and self.state.round.number < network_round.number

    def apply_action(self, action: Action, network: State, depot_count: int) -> None:
        """Applies an action that changes the config, the model, the release or the retention."""
        pending_model, actions = self.changes.model, self.changes.release_actions
        release = self.state.release
        match action:
            case Parameters():
                self._set_next_config(Config(action, self.next_config.schema), depot_count)
            case SetEncoding():
                self._set_next_config(set_encoding(self.next_config, action), depot_count)
            case RollBack(number, model, schema):
                self._check_retained_model(number, "the rollback round")
                require_equal(schema, hash_schema(self.next_config.schema), "the rollback schema")
                forced = actions.explicitly_forced if network.version > 3 else actions.forced
                if release and number < (forced or release.released).round:
                    forced = RoundModel(number, model, hash_value(self.next_config))
                pending_model, actions = model, replace(actions, rollback=action, forced=forced)
            case ReplaceModel(config, model):
                self._set_next_config(config, depot_count)
                pending_model, actions = model, replace(actions, is_replaced=True, rollback=None)
            case HoldRelease():
                require(network.round.number > 0, "a hold precedes round 1")
                actions = replace(actions, hold=action)
            case RoundModel(number):
                self._check_retained_model(number, "the released round")
                actions = replace(actions, forced=action, explicitly_forced=action)
            case Retention():
                period = self.next_config.parameters.round_period_ms if network.version > 1 else 0
                self.state = replace(self.state, retention=action, retention_period_ms=period)
        self.changes = PendingChanges(pending_model, actions)

    def _set_next_config(self, config: Config, depot_count: int) -> None:
        check_config(config, depot_count)
        is_own = not self.state.task or copy_network_parameters(config, self.next_config) == config
        require(is_own, f"task {self.state.task} changes a parameter of the network")
        self.next_config = config

    def _check_retained_model(self, number: int, subject: str) -> None:
        state = self.state
        is_released = state.release is not None and number == state.release.released.round
        first_round = 0 if is_released else state.models_retained_from
        check_range(number, first_round, state.round.number - 1, subject)

    def close_round(self, header: Header, version: int) -> Manifest:
        self.manifest = self.update_set.build_manifest(header, version, self.state.task)
        self.replays.update((update.blob, self.manifest.round) for update in self.manifest.updates)
        has_enough = len(self.manifest.updates) >= self.config.parameters.min_updates
        phase = "aggregating" if has_enough and not self.is_abandoned else "finished"
        closed = replace(self.state.round, phase=phase, manifest=hash_value(self.manifest))
        self.state = replace(self.state, round=closed)
        return self.manifest

    def finish_round(
        self, header: Header, network: State, unit_count: int, roster: list[Depot]
    ) -> Summary:
        """Returns the summary of the round. Without a manifest, it starts a skipped range."""
        old, manifest, reason = self.state.round, self.manifest, ""
        if manifest is None:
            reason = "skipped"
        elif self.is_abandoned:
            reason = "abandoned"
        elif self.certified_model is None:
            reason = "too_few_updates"
        updates, exclusions = (manifest.updates, manifest.exclusions) if manifest else ((), ())
        included = [] if reason else list_included(updates, exclusions)
        summary = Summary(
            version=network.version,
            index=self.state.summary_count,
            first_round=max(1, old.number),
            round=old.number,
            outcome="void" if reason else "aggregated",
            reason=reason,
            sampled_count=old.sampled_count,
            committed_count=len(updates),
            included_count=len(included),
            median_loss=compute_median_loss(included),
            manifest=old.manifest,
            model=self.certified_model or old.base_model,
            config=self.state.config,
            open_height=old.open_height,
            height=header.height,
            time_ms=header.time_ms,
            previous=self.state.last_summary,
            time_offset_ms=network.time_offset_ms,
            task=self.state.task,
            metrics=manifest.metrics if manifest and not reason else ZERO,
        )
        if self.state.release is None or old.phase == "genesis":
            return summary
        parameters, released = self.config.parameters, self.state.release.released
        counts = unit_count, old.sampled_count if manifest else parameters.sample_size
        is_initial = released.round == 0 or (
            network.version > 2 and released.model.model == self.initial_model
        )
        rule = ReleaseRule(
            self.state.release,
            compute_interval(parameters.release_interval, *counts),
            count_min_scoring_rounds(*counts, parameters.tenure),
            network.version,
            is_trained=parameters.pretrained or not is_initial,
            has_evaluators=bool(parameters.evaluators),
            is_unapproved=lacks_approval(self.state.release.review, parameters, roster),
        )
        summary = rule.finish_round(summary, manifest, self.changes.release_actions)
        self.state = replace(self.state, release=rule.state)
        return summary

    def record_summaries(self, finished: Summary, opened_number: int) -> list[RoundResult]:
        """Appends the result of finish_round, and the numbers that are skipped after it."""
        results, skipped = [], replace(finished, round=opened_number - 1)
        if self.manifest is not None:
            results.append(RoundResult(finished, self.manifest, self.config))
            skipped = replace(
                skipped,
                index=finished.index + 1,
                first_round=finished.round + 1,
                outcome="void",
                reason="skipped",
                sampled_count=0,
                committed_count=0,
                included_count=0,
                median_loss=0,
                metrics=ZERO,
                manifest=ZERO,
                open_height=finished.height,
                previous=hash_value(finished),
                decision=None,
                released=None,
                review=NO_REVIEW,
            )
        if skipped.first_round < opened_number:
            results.append(RoundResult(skipped, None, self.config))
        self.void_ranges.record_summaries(result.summary for result in results)
        if results:
            last = results[-1].summary
            self.state = replace(
                self.state, summary_count=last.index + 1, last_summary=hash_value(last)
            )
        return results

    def open_round(
        self, finished: Summary, opened: Round, sample: set[bytes] | None, version: int
    ) -> None:
        """Puts next_config in force in the network's round opened. sample is None if it is idle."""
        parameters = self.next_config.parameters
        previous_period = self.config.parameters.round_period_ms
        if version > 1:
            self.state = scale_retention(self.state, previous_period, parameters.round_period_ms)
        replay_start = max(
            self.state.round.replay_start,
            self.void_ranges.find_window_start(
                opened.number, parameters.replay_window, counts_void=True
            ),
            opened.number - MAX_REPLAY_WINDOW if sample is None else 0,
        )
        base_model = self.changes.model or finished.model
        if self.state.release and finished.decision and finished.decision.effect == "returned":
            base_model = self.state.release.released.model
        opened = replace(
            opened,
            phase="idle" if sample is None else "open",
            sampled_count=len(sample or ()),
            base_model=base_model,
            replay_start=replay_start,
        )
        release = self.state.release
        if release and (finished.version, version) == (2, 3):
            release = start_recovery(release)
        if release and self.changes.release_actions.is_replaced:
            release = replace(release, candidate=NO_CANDIDATE, age=0, replaced_round=opened.number)
        self.state = replace(self.state, round=opened, release=release)
        self.config, self.changes = self.next_config, PendingChanges()
        self.update_set = UpdateSet(opened, sample or set(), self.config)
        self.manifest, self.certified_model, self.is_abandoned = None, None, False
        self.replays = {blob: n for blob, n in self.replays.items() if n >= replay_start}

    def enter_version_2(self, finished: Summary, unit_count: int) -> None:
        """Releases the last model of version 1. It precedes open_round."""
        result = RoundModel(finished.round, finished.model, finished.config)
        if target := self.changes.release_actions.rollback:
            result = RoundModel(target.round, target.model, hash_value(self.next_config))
        interval = compute_interval(0, unit_count, finished.sampled_count)
        release = start_release(result, max(1, interval // 4))
        release = replace(release, replaced_round=finished.round, override_round=finished.round)
        self.state = replace(self.state, release=release)

    def seal_state(self, network: State, *, has_ended: bool) -> None:
        """Advances the retention, and sets the hashes in state."""
        state = self.state
        number = network.round.number if has_ended else state.round.number

        def advance_retention(first_round: int, round_count: int) -> int:
            if round_count == 0:
                return first_round
            start = self.void_ranges.find_window_start(number, round_count, counts_void=False)
            return min(state.round.number, max(first_round, start))

        blobs_from = advance_retention(state.blobs_retained_from, state.retention.blob_rounds)
        void_start = self.void_ranges.find_void_start(
            state.retention.blob_rounds, blobs_from, network.version
        )
        has_next_config = state.task and self.next_config != self.config
        self.state = replace(
            state,
            config=hash_value(self.config),
            next_config=hash_value(self.next_config) if has_next_config else ZERO,
            pending_changes=hash_value(self.changes) if self.is_overdue(network.round) else ZERO,
            void_ranges=self.void_ranges.compute_hash(),
            blobs_retained_from=blobs_from,
            void_blobs_retained_from=max(state.void_blobs_retained_from, void_start),
            models_retained_from=advance_retention(
                state.models_retained_from, state.retention.model_rounds
            ),
        )
