// One unit: its enrollment and its committed updates.

import { fetchJson } from "../api.js";
import {
  createButtonLink, createCard, createDefinitions, createHash, createName, createPageHeader, createTable,
} from "../components/elements.js";
import { UPDATE_COLUMNS, createBlockLink, createEnrollmentBadge, createRoundLink, describeResult } from "../components/ledger.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount } from "../format.js";
import { getStopName } from "../names.js";

function createHistoryCard({ unit, updates, has_older_updates: hasOlderUpdates }, isFirstPage) {
  const path = `#/units/${unit.key}`;
  const pagination = html.nav({ class: "pagination", "aria-label": "Pages" },
    createButtonLink("Newest", !isFirstPage && path),
    createButtonLink("Older", hasOlderUpdates && `${path}?before_round=${updates.at(-1).round}`));
  return createCard("Saved updates", undefined, createTable([
    { title: "Round", getCell: ({ round }) => createRoundLink(round) },
    { title: "Result", getCell: (item) => describeResult(item, item.summary) },
    ...UPDATE_COLUMNS,
    { title: "Block", isNumeric: true, getCell: ({ height }) => createBlockLink(height) },
  ], updates, "The ledger has no update of this unit."), (hasOlderUpdates || !isFirstPage) && pagination);
}

export async function loadPage({ id, query, overview }) {
  const details = await fetchJson(`units/${id}`, { before_round: query.before_round });
  const { unit, current_round: currentRound } = details;
  const finishedRound = details.updates.find(({ summary }) => summary)?.round;
  return {
    title: getStopName(unit),
    content: [
      createPageHeader("Unit at the stop", createName(getStopName(unit))),
      html.div({ class: "card" }, createDefinitions("fields", [
        ["Enrollment", createEnrollmentBadge(unit.enrollment)],
        ["Public key", createHash(unit.key)],
        currentRound > 0 && ["Current round", details.sampled ? "Sampled in " : "Not sampled in ",
          createRoundLink(currentRound, `round ${formatCount(currentRound)}`)],
      ])),
      createHistoryCard(details, !query.before_round),
      createVerificationCard(overview, `unit explain --key ${id}${finishedRound ? ` --round ${finishedRound}` : ""}`,
        "This explains, from the signed manifest, why the unit's update did or did not count. With --round it explains any finished round."),
    ],
  };
}
