// Proposals, and the results of the release rule.

import { html } from "../dom.js";
import { formatChange, formatCount, formatTime } from "../format.js";
import { createBadge, createName, createNote, createTable } from "./elements.js";
import { EVENT_STYLES, createBlockLink, createRoundLink } from "./ledger.js";

export const VERDICT_LABELS = {
  no_worse: "no worse", clearly_better: "clearly better", not_better: "not better", clearly_worse: "clearly worse",
  too_few_scores: "too few scores", ungated: "not checked, because most trainers cannot evaluate",
};

const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

export const createEventSymbol = (kind) => html.span({ class: `symbol ${EVENT_STYLES[kind].tone} ${EVENT_STYLES[kind].shape}` });

export function describeEventGroup({ count, round, description, signer_names: names }) {
  const signers = names ? `, signed by ${names.join(", ")}` : "";
  return `Round ${formatCount(round)}: ${description}${signers}${count > 1 ? ` (and ${formatCount(count - 1)} more)` : ""}`;
}

export function createSignerList(signers) {
  const role = { operator: "Operator", validator: "Validator", delegate: "Delegate" }[signers[0].role];
  return [signers.map(({ name }, index) => [index > 0 && ", ", createName(name)]), html.small({}, role, signers.length > 1 && "s")];
}

/** The ends of the scale stand for every ratio beyond them. */
export function formatScore({ median_loss_ratio: ratio, at_scale_end: isAtScaleEnd }) {
  return formatChange(ratio - 1) + (isAtScaleEnd ? ` or ${ratio < 1 ? "better" : "worse"}` : "");
}

function describeScore(score) {
  const { candidate_round: round, verdict, score_count: count, sampled_count: sampledCount } = score;
  const scores = count > 0 ? ` Held-out loss ${formatScore(score)}, from ${formatCount(count)} of ${formatCount(sampledCount)} possible scores.` : "";
  return `Candidate of round ${formatCount(round)}: ${VERDICT_LABELS[verdict]}.${scores}`;
}

export const VALIDATOR_NOTE = "Validators are those whose votes this depot kept for the block. Any quorum suffices, so another depot or a command may name others.";

export function createEventTable(events, emptyText) {
  return [createTable([
    { title: "Round", getCell: ({ round }) => (round > 0 ? createRoundLink(round) : undefined) },
    { title: "Kind", getCell: ({ kind }) => createBadge(EVENT_STYLES[kind].tone, EVENT_STYLES[kind].label) },
    { title: "Decision", getCell: ({ description, score, evaluators }) => [
      createName(capitalize(description)), score && html.small({}, describeScore(score)),
      evaluators && html.small({}, "Evaluators: ", createName(evaluators), "."),
    ] },
    { title: "Signed by", getCell: ({ signers }) => createSignerList(signers) },
    { title: "Block", getCell: ({ height, time_ms: time }) => [createBlockLink(height), html.small({}, formatTime(time))] },
  ], events, emptyText, ({ height }) => height), events.some(({ signers }) => signers[0].role === "validator") && createNote(VALIDATOR_NOTE)];
}
