// Links to and descriptions of the ledger's records.

import { html } from "../dom.js";
import { formatCount, formatDecimal, formatLedgerTime } from "../format.js";
import { getStopName } from "../names.js";
import { createBadge, createName, createNote, createTable } from "./elements.js";

// protocol.StepsPerBound: the L2 bound in the unit of a squared norm's root.
const STEPS_PER_BOUND = 65_536;
const SHORT_HASH_LENGTH = 12;

const VOID_LABELS = { too_few_updates: "Void: too few updates", abandoned: "Void: abandoned", skipped: "Skipped" };
const ENROLLMENT_BADGES = { active: ["neutral", "Enrolled"], pending: ["neutral", "Enrolled from the next round"], revoked: ["bad", "Revoked"] };

export const EVENT_STYLES = {
  proposal: { label: "Proposal", tone: "neutral", shape: "circle" },
  rollback: { label: "Rollback", tone: "bad", shape: "square" },
  replacement: { label: "New model", tone: "warning", shape: "diamond" },
  release: { label: "Release", tone: "good", shape: "triangle" },
  return: { label: "Return", tone: "bad", shape: "square" },
  verdict: { label: "Not released", tone: "warning", shape: "circle" },
};

export const createIncompleteNote = () => createNote("This depot is still fetching the older blocks that this needs. Another depot can show it now.");
export const createRoundLink = (round, text = formatCount(round)) => html.a({ href: `#/rounds/${round}` }, text);
export const createBlockLink = (height, text = formatCount(height)) => html.a({ href: `#/blocks/${height}` }, text);
export const createUnitLink = (unit) => html.a({ href: `#/units/${unit.key}` }, createName(getStopName(unit)));
export const createShortHash = (hash) => html.code({ title: hash }, hash.slice(0, SHORT_HASH_LENGTH));
export const createEnrollmentBadge = (enrollment) => createBadge(...ENROLLMENT_BADGES[enrollment]);

export const createSummaryLink = ({ first_round: first, round }) => createRoundLink(round, [...new Set([first, round])].map(formatCount).join("–"));

/** Is protocol.Summary.IsIdle. */
export const isIdle = (summary) => summary.reason === "skipped" && summary.open_height < summary.height;

export function createOutcomeBadge(summary) {
  const { outcome, reason, discarded: isDiscarded, released: isReleased } = summary;
  if (isIdle(summary)) return createBadge("neutral", "Idle");
  if (isDiscarded) return createBadge("neutral", isReleased ? "Model released; training discarded" : "Model discarded");
  return outcome === "aggregated" ? createBadge("good", "Model published") : createBadge("warning", VOID_LABELS[reason]);
}

/** Returns the largest norm of the tensor groups of update, as a multiple of its bound. */
function computeNormRatio(update) {
  return Math.sqrt(Math.max(...update.squared_norms)) / STEPS_PER_BOUND;
}

function describeExclusion({ rule, group, value }) {
  return rule === "l2_bound"
    ? `the update was too large: the norm of tensor group ${group} is ${formatDecimal(Math.sqrt(value) / STEPS_PER_BOUND)} times its bound`
    : ["the same content was committed in round ", createRoundLink(value)];
}

function describeMissingUpdate(failure, summary) {
  const cause = failure && html.small({}, `The unit reported a failure (${failure.cause}) in round `, createRoundLink(failure.round));
  if (!summary) return [createBadge("neutral", "No update so far"), cause];
  return [createBadge("warning", summary.committed_count === 0 ? "The depots saved no update at all" : "No update saved"), cause];
}

/** Describes what became of an update. summary is undefined while its round is the current one. */
export function describeResult({ update, exclusion, failure }, summary) {
  if (!update) return describeMissingUpdate(failure, summary);
  if (exclusion) {
    return [createBadge("bad", "Excluded"), html.small({}, "Because ", describeExclusion(exclusion), " (", html.code({}, exclusion.rule), ")")];
  }
  if (!summary) return createBadge("good", "Saved");
  if (summary.discarded) return createBadge("neutral", "Counted; later discarded");
  return summary.outcome === "aggregated" ? createBadge("good", "Counted") : createBadge("warning", "Saved; round void");
}

/** The columns of a table whose items have an optional update. */
export const UPDATE_COLUMNS = [
  { title: "Loss", isNumeric: true, getCell: ({ update }) => update && formatDecimal(update.loss) },
  { title: "Norm ÷ bound", isNumeric: true, getCell: ({ update }) => update && formatDecimal(computeNormRatio(update)) },
  { title: "Update hash", getCell: ({ update }) => update && createShortHash(update.blob) },
];

function describeSummary(summary) {
  return [createOutcomeBadge(summary), summary.event_kinds?.map((kind) => [" ", createBadge(EVENT_STYLES[kind].tone, EVENT_STYLES[kind].label)])];
}

export function createSummaryTable(summaries) {
  const formatIfSampled = (summary, count) => (summary.reason === "skipped" ? undefined : formatCount(count));
  return createTable([
    { title: "Round", getCell: createSummaryLink },
    { title: "Outcome", getCell: describeSummary },
    { title: "Sampled", isNumeric: true, getCell: (summary) => formatIfSampled(summary, summary.sampled_count) },
    { title: "Saved", isNumeric: true, getCell: (summary) => formatIfSampled(summary, summary.committed_count) },
    { title: "Counted", isNumeric: true, getCell: (summary) => formatIfSampled(summary, summary.included_count) },
    { title: "Median loss", isNumeric: true, getCell: (summary) => (summary.included_count > 0 ? formatDecimal(summary.median_loss) : undefined) },
    { title: "Finished", getCell: (summary) => formatLedgerTime(summary.time_ms, summary.time_offset_ms) },
  ], summaries, "No round has finished yet.", ({ round }) => round);
}
