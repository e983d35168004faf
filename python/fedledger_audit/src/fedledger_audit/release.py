"""The section "Released model" of protocol.md."""

from collections import Counter
from dataclasses import replace

from fedledger_audit.ledger_records import Manifest, Summary
from fedledger_audit.proposal_records import (
    NO_CANDIDATE,
    NO_REVIEW,
    Candidate,
    Decision,
    Release,
    RoundModel,
    Tally,
)
from fedledger_audit.task_records import ReleaseActions

SMALL_LEVELS = (2, 5, 10, 20, 35, 50, 70, 100, 150, 250, 500)
LEVELS = (*(-level for level in reversed(SMALL_LEVELS)), 0, *SMALL_LEVELS, 1000, 2000)
SCORE_ABSENT, SCORE_ABSTAINED, FIRST_LEVEL_SCORE = range(3)
MAX_SCORE = FIRST_LEVEL_SCORE + len(LEVELS) - 1
CLEAR_LEVEL = 50
MIN_SUMMED_LEVEL = -20
USUAL_SCORING_ROUNDS = 8
MIN_TALLY_SIZE = 300
RECOVERY_ROUNDS = 40


def start_release(model: RoundModel, download_rounds: int = 0) -> Release:
    return Release(
        model, download_rounds, NO_CANDIDATE, 0, "", held=False, replaced_round=0, returned_round=0
    )


def start_recovery(state: Release) -> Release:
    return replace(state, recovery_rounds=RECOVERY_ROUNDS if state.returned_round else 0)


def compute_interval(configured: int, active_count: int, sampled_count: int) -> int:
    return configured or -(-72 * max(1, active_count) // (10 * max(1, sampled_count)))


def count_min_scoring_rounds(active_count: int, sampled_count: int, tenure: int = 1) -> int:
    active_count, sampled_count = max(1, active_count), max(1, sampled_count)
    if active_count // 5 <= sampled_count // 3:
        return 1
    tally_size = MIN_TALLY_SIZE * max(1, tenure)
    return -(-tally_size * (active_count - sampled_count) // (active_count * sampled_count))


def compute_verdict(tally: Tally) -> str:
    counts = zip(LEVELS, tally.level_counts, strict=True)
    levels = [level for level, count in counts for _ in range(count)]
    false_count, quorum = tally.sampled_count // 5, tally.sampled_count // 3
    if len(levels) <= quorum:
        limit = max(quorum, false_count + tally.abstained_count + len(levels))
        return "ungated" if tally.absent_count > limit else "too_few_scores"
    majority = max(quorum, len(levels) // 2)
    if sum(level > CLEAR_LEVEL for level in levels) > majority:
        return "clearly_worse"
    if sum(max(level, MIN_SUMMED_LEVEL) for level in levels[false_count:]) <= 0:
        return "no_worse"
    lead = sum(1 if level <= 0 else -1 for level in levels)
    if sum(level <= -CLEAR_LEVEL for level in levels) > majority and lead > false_count:
        return "clearly_better"
    return "not_better"


class ReleaseRule:
    """Advances a Release by one round."""

    def __init__(
        self,
        state: Release,
        interval: int,
        min_scoring_rounds: int,
        version: int,
        *,
        is_trained: bool,
        has_evaluators: bool = False,
        is_unapproved: bool = False,
    ) -> None:
        """is_trained refers to state.released."""
        self.state = state
        self.interval = interval
        self.version = version
        self.is_trained = is_trained
        self.has_evaluators = has_evaluators
        self.is_unapproved = is_unapproved
        self.phase_rounds = max(1, interval // 4)
        self.scoring_rounds = max(min(self.phase_rounds, USUAL_SCORING_ROUNDS), min_scoring_rounds)

    def finish_round(
        self, summary: Summary, manifest: Manifest | None, actions: ReleaseActions
    ) -> Summary:
        """Returns summary with the decision and the newly released model, if any.

        An idle round has no manifest.
        """
        previous, was_held = self.state.released, self.state.held
        if actions.hold:
            self.state = replace(self.state, held=actions.hold.held)
        has_action = actions.rollback or actions.forced or actions.is_replaced
        if manifest is None or not has_action:
            self.state = replace(self.state, download_rounds=max(0, self.state.download_rounds - 1))
        if manifest is not None and not has_action:
            if summary.outcome == "aggregated" or self.state.candidate.download_rounds == 0:
                summary = replace(summary, decision=self._advance_candidate(manifest))
            if summary.decision:
                summary = replace(summary, review=self.state.review)
            if summary.outcome == "aggregated":
                self._nominate_candidate(summary)
        if actions.rollback:
            self.state = replace(self.state, candidate=NO_CANDIDATE, age=0)
        if actions.forced:
            self._release_model(actions.forced)
            if self.has_evaluators:
                self.state = replace(self.state, forced_round=summary.round)
        released = self.state.released
        is_newly_held = self.state.held and (not was_held or released != previous)
        if is_newly_held or released.round < previous.round:
            self.state = replace(self.state, override_round=summary.round)
        return summary if released == previous else replace(summary, released=released)

    def _release_model(self, model: RoundModel) -> None:
        self.state = replace(
            self.state,
            released=model,
            download_rounds=self.phase_rounds,
            candidate=NO_CANDIDATE,
            returned_round=self.state.returned_round if self.state.recovery_rounds else 0,
        )

    def _advance_candidate(self, manifest: Manifest) -> Decision | None:
        candidate = self.state.candidate
        if candidate.scoring_rounds == 0:
            return None
        if candidate.download_rounds > 0:
            remaining = min(candidate.download_rounds, self.phase_rounds) - 1
            candidate = replace(candidate, download_rounds=remaining)
        else:
            old, counts = candidate.tally, Counter(update.score for update in manifest.updates)
            tally = Tally(
                old.sampled_count + len(manifest.sample),
                old.absent_count + counts[SCORE_ABSENT],
                old.abstained_count + counts[SCORE_ABSTAINED],
                tuple(n + counts[i] for i, n in enumerate(old.level_counts, FIRST_LEVEL_SCORE)),
            )
            candidate = replace(candidate, scoring_rounds=candidate.scoring_rounds - 1, tally=tally)
        self.state = replace(self.state, candidate=candidate)
        return (
            None if candidate.scoring_rounds else self._decide_candidate(candidate, manifest.round)
        )

    def _decide_candidate(self, candidate: Candidate, round_number: int) -> Decision:
        old, verdict, effect = self.state, compute_verdict(candidate.tally), "none"
        self.state = replace(old, candidate=NO_CANDIDATE, last_verdict=verdict)
        is_recent = self.version > 2 or old.returned_round > candidate.model.round - RECOVERY_ROUNDS
        is_recovering, is_trained = old.returned_round > 0 and is_recent, self.is_trained
        can_return = is_trained and old.released.round >= old.replaced_round and not is_recovering
        is_first = verdict == "not_better" and not is_trained
        has_passed = is_first or verdict in ("no_worse", "clearly_better", "ungated")
        if not old.held and has_passed and self.is_unapproved:
            effect = "unapproved"
        elif not old.held and has_passed:
            self._release_model(candidate.model)
            effect = "released"
        elif not old.held and verdict == "clearly_worse" and can_return:
            self.state, effect = replace(self.state, returned_round=round_number), "returned"
            if self.version > 2:
                self.state = start_recovery(self.state)
        return Decision(candidate.model.round, old.released.round, candidate.tally, verdict, effect)

    def _nominate_candidate(self, summary: Summary) -> None:
        self.state = replace(self.state, age=self.state.age + 1)
        if summary.decision is not None and summary.decision.effect == "returned":
            return
        self.state = replace(self.state, recovery_rounds=max(0, self.state.recovery_rounds - 1))
        if self.state.age < self.interval or self.state.candidate.scoring_rounds:
            return
        if self.version > 2 and self.state.recovery_rounds == 0:
            self.state = replace(self.state, returned_round=0)
        model = RoundModel(summary.round, summary.model, summary.config)
        candidate = Candidate(model, self.phase_rounds, self.scoring_rounds, NO_CANDIDATE.tally)
        self.state = replace(self.state, candidate=candidate, age=0, review=NO_REVIEW)
