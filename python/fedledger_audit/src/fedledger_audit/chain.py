"""The sections "Genesis and height 0" and "Applying a block" of protocol.md."""

from dataclasses import dataclass, replace
from functools import partial

from fedledger_audit import vrf
from fedledger_audit.codec import has_extension
from fedledger_audit.delays import advance_delays, commit_proposal
from fedledger_audit.errors import require, require_equal
from fedledger_audit.evaluators import (
    add_evaluation,
    check_evaluators,
    find_evaluators,
    open_review,
)
from fedledger_audit.genesis_records import (
    ZERO,
    GenesisFile,
    Parameters,
    Retention,
    UnitRegistry,
    ValidatorSet,
)
from fedledger_audit.governance import Governor, trim_sequences
from fedledger_audit.ledger_records import (
    AvailabilityCertificate,
    Block,
    Entry,
    Header,
    ModelCertificate,
    Round,
    SignedEvaluation,
    State,
    Summary,
    TaskTable,
)
from fedledger_audit.merkle import compute_root, hash_bytes, hash_header, hash_value
from fedledger_audit.proposal_records import (
    AbandonRound,
    AddTask,
    CancelReplacement,
    EnrollUnits,
    Governance,
    HoldRelease,
    Proposal,
    ReplaceModel,
    RollBack,
    RoundModel,
    SetEncoding,
    SetTaskStatus,
    SetTimeOffset,
    SignedProposal,
)
from fedledger_audit.release import (
    start_release,
)
from fedledger_audit.rounds import (
    compute_unit_gaps,
)
from fedledger_audit.samples import Samples, check_capacity, draw_samples
from fedledger_audit.signatures import (
    build_message,
    compute_quorum,
    count_tolerated_faults,
    verify_multi_signature,
)
from fedledger_audit.slots import list_members
from fedledger_audit.task_records import (
    TASK_FIELDS,
    TaskDirectory,
    TaskStates,
    extract_default_task,
)
from fedledger_audit.task_set import TaskSet
from fedledger_audit.tasks import RoundResult, Task, copy_network_parameters
from fedledger_audit.units import UnitHasher
from fedledger_audit.validation import check_encoding_version, check_range
from fedledger_audit.versions import check_version_rules, merge_action, upgrade_config

MAX_TIME_MS = 253_402_300_799_999
MIN_DEFAULT_TIMEOUT_MS = 5000
ModelAction = (
    Parameters | SetEncoding | RollBack | ReplaceModel | HoldRelease | RoundModel | Retention
)


@dataclass
class BlockEffects:
    """What the entries of one block have done so far."""

    is_closing: bool
    has_update: bool = False


class Chain:
    """The verified chain. It starts at height 0 or at a block that opens a round.

    After an error from apply_block, the chain must not be used again.
    """

    def __init__(
        self,
        network_id: bytes,
        header: Header,
        state: State,
        validators: ValidatorSet,
        governor: Governor,
        task_set: TaskSet,
    ) -> None:
        self.network_id = network_id
        self.header = header
        self.state = state
        self.validators = validators
        self.governor = governor
        self.task_set = task_set
        self.update_count = 0
        self.unit_hasher = UnitHasher()

    @property
    def depot_count(self) -> int:
        return self.governor.depot_count

    def apply_block(self, block: Block) -> list[RoundResult]:
        """Applies a block that Log.verify_block accepts, and returns the finished rounds."""
        header, entries = block.header, block.entries
        require_equal(header.height, self.header.height + 1, "header.height")
        require_equal(header.parent, hash_header(self.header), "header.parent")
        check_range(header.time_ms, self.header.time_ms + 1, MAX_TIME_MS, "header.time_ms")
        is_member = header.proposer in list_members(self.governor.roster)
        require(is_member, f"header.proposer is {header.proposer}, which is no depot")
        old = self.state.round
        effects = BlockEffects(old.phase == "open" and header.time_ms >= old.deadline_ms)
        for entry in entries:
            self._apply_entry(entry, header, effects)
        if self.state.version > 1:
            self._reveal_seed(header)
        manifests, results = [], []
        if effects.is_closing:
            manifests = [
                task.close_round(header, self.state.version) for task in self._list_tasks("open")
            ]
            self.state = replace(self.state, round=replace(old, phase="aggregating"))
        if self._is_opening(header):
            advance_delays(self.task_set, partial(self._apply_proposal, header.time_ms, effects))
            evaluators = self._list_evaluators()
            results = self._open_round(header)
            self._open_reviews(evaluators)
        elif self.state.version == 1:
            require_equal(len(header.seed_proof), 0, "the size of header.seed_proof")
        self.state = replace(self.state, closed_round=0, unit_gaps=None)
        if self.state.version > 3 and (
            effects.is_closing or self.state.round.number > old.number + 1
        ):
            gaps = compute_unit_gaps(manifests) if effects.is_closing else None
            self.state = replace(self.state, closed_round=old.number, unit_gaps=gaps)
        self._finish_block(header)
        return results

    def _list_tasks(self, phase: str) -> list[Task]:
        """Returns the tasks that have phase in the round of the network."""
        expected = self.state.round.number, phase
        tasks = self.task_set.list_started()
        return [t for t in tasks if (t.state.round.number, t.state.round.phase) == expected]

    def _list_evaluators(self) -> list[dict[bytes, int]]:
        roster = self.governor.roster
        return [find_evaluators(task.config.parameters, roster) for task in self.task_set.tasks]

    def _open_reviews(self, previous: list[dict[bytes, int]]) -> None:
        for index, bits in enumerate(self._list_evaluators()):
            task = self.task_set.tasks[index]
            release = task.state.release
            if release and release.candidate.scoring_rounds and not self.task_set.has_ended(index):
                review = open_review(release.review, previous[index], bits)
                task.state = replace(task.state, release=replace(release, review=review))

    def _list_store_keys(self) -> list[bytes]:
        return [depot.store_key for depot in self.governor.roster]

    def _verify_seed_proof(self, header: Header) -> bytes:
        seed = self.state.round.seed if self.state.next_seed == ZERO else self.state.next_seed
        alpha = build_message("seed", self.network_id, seed)
        vrf_key = self.governor.roster[header.proposer].vrf_key
        return hash_bytes(vrf.verify_proof(vrf_key, alpha, header.seed_proof))

    def _list_seed_order(self) -> list[int]:
        members = list_members(self.governor.roster)
        demoted = [index for index in members if self.state.demoted_depots >> index & 1]
        check_range(
            len(demoted),
            0,
            count_tolerated_faults(self.depot_count),
            "the number of demoted depots",
        )
        others = [index for index in members if index not in demoted]
        first = self.state.round.number % len(others)
        return others[first:] + others[:first] + demoted

    def _demote_silent_depot(self) -> None:
        state = self.state
        is_silent = state.revealed_seed_priority < self.depot_count
        if state.version > 3 and state.round.phase != "genesis" and is_silent:
            is_full = state.demoted_depots.bit_count() == count_tolerated_faults(self.depot_count)
            demoted = (0 if is_full else state.demoted_depots) | 1 << self._list_seed_order()[0]
            self.state = replace(state, demoted_depots=demoted)

    def _reveal_seed(self, header: Header) -> None:
        priority = self.depot_count - self._list_seed_order().index(header.proposer)
        if priority > self.state.revealed_seed_priority:
            seed = self._verify_seed_proof(header)
            self.state = replace(self.state, revealed_seed=seed, revealed_seed_priority=priority)
        else:
            require_equal(len(header.seed_proof), 0, "the size of header.seed_proof")

    def _apply_entry(self, entry: Entry, header: Header, effects: BlockEffects) -> None:
        require(self.state.version > 1 or not has_extension(entry), "an entry needs version 2")
        tasks = self.task_set.tasks
        match entry:
            case AvailabilityCertificate():
                envelope = entry.envelope.envelope
                task = tasks[self.task_set.find_index(envelope.task)]
                is_open = task.state.round.phase == "open" and not effects.is_closing
                require(is_open, "the block has an update after the cutoff")
                is_allowed = self.state.version > 4 or not envelope.example_count
                require(is_allowed, "an example count needs version 5")
                task.update_set.verify_certificate(entry, self.network_id, self._list_store_keys())
                replayed_round = max(other.replays.get(envelope.blob, 0) for other in tasks)
                task.update_set.add_update(entry, replayed_round)
                if self.state.version > 1:
                    vrf.check_key_strength(envelope.unit)
                effects.has_update = True
                self.update_count += 1
            case ModelCertificate():
                self._certify_model(tasks[self.task_set.find_index(entry.statement.task)], entry)
            case SignedEvaluation():
                index = self.task_set.find_index(entry.evaluation.task)
                require(not self.task_set.has_ended(index), "the evaluated task is removed")
                state, bits = tasks[index].state, self._list_evaluators()[index]
                release = add_evaluation(state.release, entry, self.network_id, bits)
                tasks[index].state = replace(state, release=release)
            case SignedProposal():
                self.governor.authorize_proposal(
                    entry, self.network_id, self.state.round.number, header.time_ms
                )
                check_version_rules(entry.proposal, self.state.version)
                self._verify_staging(entry)
                apply_proposal = partial(self._apply_proposal, header.time_ms, effects)
                commit_proposal(self.task_set, entry.proposal, apply_proposal)

    def _apply_proposal(self, time_ms: int, effects: BlockEffects, proposal: Proposal) -> None:
        requested_count = sum(draw.size for draw in self.task_set.list_requested_draws())
        self._apply_action(proposal, time_ms, effects)
        draws = self.task_set.list_requested_draws()
        if sum(draw.size for draw in draws) > requested_count and any(draw.index for draw in draws):
            check_capacity(self.governor.next_active, draws)

    def _apply_action(self, proposal: Proposal, time_ms: int, effects: BlockEffects) -> None:
        action, task_set = proposal.action, self.task_set
        if isinstance(action, AddTask):
            task_set.add_task(proposal.task, action, self.state, self.governor)
            check_evaluators(action.config.parameters, (), self.governor.next_roster)
            return
        index = task_set.find_index(proposal.task)
        is_removed = task_set.next_specs[index].status == "removed"
        require(
            not is_removed or isinstance(action, Retention | AbandonRound), "the task is removed"
        )
        if isinstance(action, ModelAction):
            task = task_set.tasks[index]
            previous = task.next_config.parameters.evaluators
            task.apply_action(
                merge_action(proposal, task.next_config), self.state, self.depot_count
            )
            check_evaluators(task.next_config.parameters, previous, self.governor.next_roster)
        elif isinstance(action, SetTaskStatus):
            task_set.set_status(index, action.status)
        elif isinstance(action, AbandonRound):
            require(not task_set.has_ended(index), "the task is removed")
            self._abandon_round(task_set.tasks[index], action, effects)
        elif not isinstance(action, CancelReplacement):
            require(index == 0, "the proposal names a task, but concerns the network")
            if isinstance(action, SetTimeOffset):
                require(self.state.version > 1, "a time offset needs version 2")
                min_offset = self.state.time_offset_ms + 1
                check_range(action.offset_ms, min_offset, time_ms, "the time offset")
                self.state = replace(self.state, time_offset_ms=action.offset_ms)
            else:
                self.governor.apply_action(action, self.state, time_ms)
                if isinstance(action, EnrollUnits) and self.state.window:
                    self._reset_windows()

    def _abandon_round(self, task: Task, action: AbandonRound, effects: BlockEffects) -> None:
        require(action.round == task.state.round.number != 0, "the abandoned round is not current")
        require(
            not (task.is_abandoned or task.certified_model or effects.has_update),
            "an abandonment follows an update, a model or another abandonment",
        )
        task.is_abandoned = True
        if task.state.round.phase == "aggregating":
            task.set_phase("finished")
        if (self.state.round.number, self.state.round.phase) == (action.round, "open"):
            effects.is_closing |= all(other.is_abandoned for other in self._list_tasks("open"))

    def _verify_staging(self, signed: SignedProposal) -> None:
        installs_model = isinstance(signed.proposal.action, RollBack | ReplaceModel | AddTask)
        require_equal(
            signed.attestations is not None,
            installs_model and self.state.version > 1,
            "the presence of the proposal's attestations",
        )
        if signed.attestations is not None:
            keys = self._list_store_keys()
            message = build_message("staging", self.network_id, hash_value(signed.proposal))
            quorum = compute_quorum(self.depot_count)
            verify_multi_signature(keys, message, signed.attestations, quorum, "the staged model")

    def _certify_model(self, task: Task, certificate: ModelCertificate) -> None:
        statement, current = certificate.statement, task.state.round
        is_expected = current.phase == "aggregating"
        require(is_expected, "the block certifies a model outside the aggregating phase")
        check_encoding_version(statement, self.state.version)
        require_equal(statement.round, current.number, "the certified round")
        require_equal(statement.manifest, current.manifest, "the certified manifest")
        message, keys = build_message("model", self.network_id, statement), self._list_store_keys()
        verify_multi_signature(
            keys,
            message,
            certificate.attestations,
            count_tolerated_faults(self.depot_count) + 1,
            "the model certificate",
        )
        task.certified_model = statement.model
        task.set_phase("finished")

    def _is_opening(self, header: Header) -> bool:
        awaited = [task.manifest for task in self._list_tasks("aggregating") if task.manifest]
        if self.state.round.phase == "open" or not awaited:
            return self.state.round.phase != "open"
        can_continue = any(
            spec.status == "active" and task.state.round.phase != "aggregating"
            for spec, task in zip(self.task_set.next_specs, self.task_set.tasks, strict=True)
        )
        parameters = self.task_set.tasks[0].config.parameters
        slack_ms = parameters.round_period_ms - parameters.min_round_duration_ms
        timeout_ms = parameters.aggregation_timeout_ms or max(
            MIN_DEFAULT_TIMEOUT_MS, slack_ms * 3 // 4
        )
        return can_continue and header.time_ms >= awaited[0].cutoff_time_ms + timeout_ms

    def _finish_tasks(self, header: Header) -> dict[int, Summary]:
        """Returns the result of finish_round by index, for each task that leaves its round."""
        finished = {}
        for index, task in enumerate(self.task_set.tasks):
            if task.state.round.phase != "aggregating" and not self.task_set.has_ended(index):
                draw = self.task_set.build_draw(index, 0)
                keys = (unit.key for unit in self.governor.units.active)
                unit_count = draw.spec.unit_count or len(draw.select_eligible(keys))
                finished[index] = task.finish_round(
                    header, self.state, unit_count, self.governor.roster
                )
        return finished

    def _reset_windows(self) -> None:
        depot_count = len(list_members(self.governor.roster))
        self.state = replace(self.state, window_resets=count_tolerated_faults(depot_count) + 2)

    def _advance_windows(
        self, seed: bytes, next_seed: bytes, tenure: int
    ) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Returns the seeds of both windows for the longest tenure, and updates window_resets."""
        if tenure <= 1:
            self.state = replace(self.state, window_resets=0)
            return (), ()
        announced = self.state.next_window
        seeds = announced.seeds if announced else (int.from_bytes(seed[:4]),)
        if not announced and self.state.round.phase != "genesis":
            self._reset_windows()
        length = 1 if self.state.window_resets else tenure
        self.state = replace(self.state, window_resets=max(0, self.state.window_resets - 1))
        return seeds, (int.from_bytes(next_seed[:4]), *seeds)[:length]

    def _draw_samples(self, new_seed: bytes, old_units: UnitRegistry) -> tuple[bytes, Samples]:
        """Returns the seed and the samples of the opening round, and announces the next ones."""
        units, (draws, next_draws, tenure) = self.governor.units, self.task_set.advance_intervals()
        if self.state.version == 1:
            return new_seed, draw_samples(new_seed, units, draws)
        seed, next_seed, sample_units = self.state.next_seed, new_seed, old_units
        if seed == ZERO:
            seed, next_seed, sample_units = new_seed, hash_bytes(new_seed), units
        seeds, next_seeds = self._advance_windows(seed, next_seed, tenure)
        samples = draw_samples(seed, sample_units, draws, seeds)
        announced, table = draw_samples(next_seed, units, next_draws, next_seeds), None
        if self.task_set.is_recorded:
            directory = self.task_set.hash_next_directory()
            table = TaskTable(directory, ZERO, samples.tasks, announced.tasks, (), ())
        self.state = replace(
            self.state,
            next_seed=next_seed,
            next_sample_threshold=announced.threshold,
            sample_units=ZERO if sample_units == units else self.state.units,
            tasks=table,
            window=samples.window,
            next_window=announced.window,
        )
        return seed, samples

    def _open_round(self, header: Header) -> list[RoundResult]:
        old, previous, tasks = self.state.round, self.governor, self.task_set.tasks
        finished = self._finish_tasks(header)
        seed = (
            self._verify_seed_proof(header) if self.state.version == 1 else self.state.revealed_seed
        )
        self._demote_silent_depot()
        has_overdue_task = any(task.state.round.phase == "aggregating" for task in tasks)
        if previous.advance_depot_change(old.number, has_overdue_task):
            write_quorum = 2 * count_tolerated_faults(len(list_members(previous.next_roster))) + 1
            parameters = replace(tasks[0].next_config.parameters, write_quorum=write_quorum)
            tasks[0].next_config = replace(tasks[0].next_config, parameters=parameters)
            self.state = replace(self.state, demoted_depots=0)
        self.governor = previous.build_successor()
        version = self.governor.activate_upgrade(previous.roster) or self.state.version
        if (self.state.version, version) == (1, 2):
            tasks[0].next_config = upgrade_config(tasks[0].next_config)
            tasks[0].enter_version_2(finished[0], len(previous.units.active))
        self.state = replace(
            self.state, version=version, revealed_seed=ZERO, revealed_seed_priority=0
        )
        config = tasks[0].next_config if 0 in finished else tasks[0].config
        period, anchor = config.parameters.round_period_ms, old.deadline_ms
        if old.phase == "genesis":
            anchor = header.time_ms
        elif period != tasks[0].config.parameters.round_period_ms:
            anchor = min(anchor, header.time_ms)
        earliest_deadline = header.time_ms + config.parameters.min_round_duration_ms
        period_count = max(1, (earliest_deadline - anchor + period - 1) // period)
        seed, samples = self._draw_samples(seed, previous.units)
        opened = Round(
            number=old.number + period_count,
            phase="open",
            open_height=header.height,
            open_time_ms=header.time_ms,
            deadline_ms=anchor + period_count * period,
            seed=seed,
            sample_threshold=ZERO,
            sampled_count=0,
            base_model=old.base_model,
            replay_start=0,
            manifest=ZERO,
        )
        results, active_keys = [], self.governor.next_active.keys()
        for index, summary in finished.items():
            task, sample = tasks[index], samples.keys.get(index)
            results += task.record_summaries(summary, opened.number)
            task.next_config = copy_network_parameters(task.next_config, config)
            own = replace(opened, sample_threshold=ZERO if index else samples.threshold)
            task.open_round(summary, own, sample and sample & active_keys, version)
        self.task_set.specs = tuple(self.task_set.next_specs)
        self.state, self.update_count = replace(self.state, round=opened), 0
        keys = tuple(depot.validator_key for depot in self.governor.roster)
        if keys != self.validators.keys:
            self.validators = ValidatorSet(self.validators.epoch + 1, header.height, keys)
        return results

    def _seal_tasks(self) -> None:
        """Sets the fields of the state that follow from the tasks."""
        task_set, network, table = self.task_set, self.state.round, self.state.tasks
        tasks = task_set.list_started()
        for index, task in enumerate(tasks):
            task.seal_state(self.state, has_ended=task_set.has_ended(index))
            if task_set.has_ended(index):
                task.replays = {}
        if table:
            pairs = zip(tasks, task_set.specs, strict=True)
            states = [task.state for task, spec in pairs if spec.status != "removed"]
            tags = [
                int.from_bytes(hash_value((r.released, r.candidate.model))[:2])
                + r.override_round
                + int.from_bytes(own.delay.replacement[:2] if own.delay else b"")
                for own in states
                if (r := own.release)
            ]
            table = replace(
                table,
                states=hash_value(TaskStates(tuple(hash_value(task.state) for task in tasks[1:]))),
                overdue=tuple(i for i, task in enumerate(tasks) if task.is_overdue(network)),
                release_tags=tuple(tag % 2**16 for tag in tags),
            )
        own = tasks[0].state
        merged = replace(own.round, phase=network.phase)
        if own.round.number != network.number:
            merged = replace(
                network, base_model=own.round.base_model, replay_start=own.round.replay_start
            )
        fields = {name: getattr(own, name) for name in TASK_FIELDS}
        fields["round"] = merged
        default_round = None if merged == own.round else own.round
        self.state = replace(self.state, tasks=table, default_round=default_round, **fields)

    def _finish_block(self, header: Header) -> None:
        self._seal_tasks()
        governor, task_set = self.governor, self.task_set
        next_hashes = hash_value(task_set.tasks[0].next_config), task_set.hash_next_directory()
        self.state = replace(
            self.state,
            roster=hash_value(tuple(governor.roster)),
            units=self.unit_hasher.hash_units(governor.units, self.state.version),
            governance=hash_value(governor.build_governance(*next_hashes)),
        )
        require_equal(header.version, self.state.version, "header.version")
        require_equal(header.state, hash_value(self.state), "header.state")
        require_equal(header.update_count, self.update_count, "header.update_count")
        require_equal(header.epoch, self.validators.epoch, "header.epoch")
        require_equal(header.validators, hash_value(self.validators), "header.validators")
        self.header = header


def start_chain(file: GenesisFile) -> Chain:
    """Returns the chain at height 0."""
    genesis, network_id = file.genesis, file.network_id
    units, unit_hasher = UnitRegistry(genesis.units, ()), UnitHasher()
    governance = Governance(0, trim_sequences([]), (), hash_value(genesis.config))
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
    task = Task(extract_default_task(state), genesis.config, genesis.model.model)
    task_set = TaskSet(TaskDirectory(), [task], is_recorded=False)
    governor = Governor(genesis.depots, units, governance)
    chain = Chain(network_id, header, state, validators, governor, task_set)
    chain.unit_hasher = unit_hasher
    return chain
