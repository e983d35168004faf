"""The section "Evaluators" of protocol.md."""

from collections.abc import Sequence
from dataclasses import replace

from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import Depot, Evaluator, Parameters
from fedledger_audit.ledger_records import SignedEvaluation
from fedledger_audit.proposal_records import Release, Review
from fedledger_audit.signatures import build_message, count_tolerated_faults, verify_signature
from fedledger_audit.vrf import check_key_strength


def _count_faults(roster: Sequence[Depot]) -> int:
    return count_tolerated_faults(sum(1 for depot in roster if depot.name))


def find_evaluators(parameters: Parameters, roster: Sequence[Depot]) -> dict[bytes, int]:
    """Maps the key of each evaluator that counts to the bit of its depot."""
    bits = {(d.name, d.operator_key): 1 << index for index, d in enumerate(roster) if d.name}
    pairs = ((e.key, bits.get((e.depot, e.operator_key))) for e in parameters.evaluators)
    return {key: bit for key, bit in pairs if bit}


def check_evaluators(
    parameters: Parameters, previous: tuple[Evaluator, ...], roster: Sequence[Depot]
) -> None:
    if parameters.evaluators in ((), previous):
        return
    count = len(set(find_evaluators(parameters, roster).values()))
    require_equal(count, len(parameters.evaluators), "the number of distinct, valid evaluators")
    require(count > 2 * _count_faults(roster), f"{count} evaluators are fewer than 2f + 1")
    for evaluator in parameters.evaluators:
        check_key_strength(evaluator.key)


def add_evaluation(
    state: Release | None, signed: SignedEvaluation, network_id: bytes, bits: dict[bytes, int]
) -> Release:
    evaluation = signed.evaluation
    bit = bits.get(evaluation.key, 0)
    require(state is not None and state.review.missing & bit, "the key owes no evaluation")
    assert state is not None
    require(state.candidate.scoring_rounds, "the evaluated task has no candidate")
    require_equal(evaluation.candidate, state.candidate.model, "the evaluated candidate")
    require_equal(evaluation.baseline, state.released, "the baseline of the evaluation")
    message = build_message("evaluation", network_id, evaluation)
    verify_signature(evaluation.key, message, signed.signature, "the evaluation")
    old, approval = state.review, bit if evaluation.approved else 0
    review = Review(old.approvals | approval, old.rejections | bit - approval, old.missing - bit)
    return replace(state, review=review)


def lacks_approval(review: Review, parameters: Parameters, roster: Sequence[Depot]) -> bool:
    return bool(parameters.evaluators) and review.approvals.bit_count() <= _count_faults(roster)


def open_review(review: Review, before: dict[bytes, int], after: dict[bytes, int]) -> Review:
    """before and after are the results of find_evaluators on both sides of an opening."""
    kept = sum(bit for _, bit in before.items() & after.items())
    approvals, rejections = review.approvals & kept, review.rejections & kept
    return Review(approvals, rejections, sum(after.values()) - approvals - rejections)
