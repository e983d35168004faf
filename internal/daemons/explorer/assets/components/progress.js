// The live state of the current round.

import { html } from "../dom.js";
import { formatCount, formatDuration, formatQuantity } from "../format.js";
import { createBadge, createNote } from "./elements.js";
import { createRoundLink } from "./ledger.js";

const formatWidth = (fraction) => `${100 * Math.min(1, Math.max(0, fraction))}%`;

const PHASE_LABELS = { open: "Collecting updates", aggregating: "Computing the model", finished: "Waiting for other tasks", idle: "Not in this round" };

export const describePhase = ({ round, overdue }) => (overdue ? "Model overdue" : PHASE_LABELS[round.phase]);

// The style sheet hides it unless the verdict says that the network trains.
const createPhaseBadge = ({ round, task }) => createBadge(task?.overdue ? "warning" : "good", describePhase(task ?? { round }));

const describeCutoff = (remaining) => (remaining > -1000 ? `Cutoff in ${formatDuration(remaining)}` : `Cutoff ${formatDuration(-remaining)} overdue`);

function createTimeline({ time_ms: time, round }) {
  const isOpen = round.phase === "open";
  const elapsedFraction = isOpen ? (time - round.open_time_ms) / (round.deadline_ms - round.open_time_ms) : 1;
  const createStage = (label, isReached, fraction) => html.li({ class: isReached ? "reached" : undefined },
    fraction !== undefined && html.span({ class: "track" }, html.span({ style: { width: formatWidth(fraction) } })), label);
  return html.ol({ class: "timeline" },
    createStage("Opened", true, elapsedFraction),
    createStage(isOpen ? describeCutoff(round.deadline_ms - time) : "Cutoff", !isOpen, 0),
    createStage("New model", false));
}

export function createRoundProgress(overview) {
  const { round, min_updates: minUpdates } = overview;
  const updateCount = (overview.task ?? overview.header).update_count;
  if (round.phase === "genesis") return createNote("The first round opens when more than two thirds of the depots are running.");
  if (round.phase === "idle" && overview.task.status === "removed") return createNote("This task was removed after round ", createRoundLink(round.number - 1), ".");
  const sampledCount = Math.max(1, round.sampled_count);
  return [
    html.header({}, html.h2({}, createRoundLink(round.number, `Round ${formatCount(round.number)}`)), createPhaseBadge(overview)),
    html.p({ class: "update-count" }, html.strong({}, formatCount(updateCount)), ` of ${formatQuantity(round.sampled_count, "sampled unit")} reported`),
    html.div({ class: "meter", "aria-hidden": "true" },
      html.span({ style: { width: formatWidth(updateCount / sampledCount) } }),
      html.i({ style: { left: formatWidth(minUpdates / sampledCount) } })),
    createNote(`A new model needs at least ${formatQuantity(minUpdates, "update")}.`),
    createTimeline(overview),
  ];
}
