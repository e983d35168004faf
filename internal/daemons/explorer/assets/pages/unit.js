// One unit: its condition, and its part in each round.

import { PAGE_TASK, allowIncomplete, fetchVersioned, formatTaskHref } from "../api.js";
import {
  createButtonLink, createCard, createDefinitions, createHash, createName, createNewestFirstPages, createPageHeader, createTable, createTabs,
} from "../components/elements.js";
import {
  UPDATE_COLUMNS, createBlockLink, createEnrollmentBadge, createIncompleteNote, createRoundLink, createSummaryLink, describeResult,
} from "../components/ledger.js";
import { describeCondition, describeLastUpdate } from "../components/units.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatLedgerTime } from "../format.js";
import { getStopName } from "../names.js";

function describeOutcome(item) {
  if (item.sampled === false) return html.span({ class: "note" }, item.summary.reason === "skipped" ? "Not sampled: round skipped" : "Not sampled");
  return describeResult(item, item.summary);
}

/** A saved update may belong to another task than the page. */
function createRoundCell({ round, summary, task = "default" }) {
  if (round && task !== (PAGE_TASK ?? "default")) return html.a({ href: formatTaskHref(task, `/rounds/${round}`) }, `${formatCount(round)} (${task})`);
  return summary ? createSummaryLink(summary) : createRoundLink(round);
}

function createRoundTable(items, emptyText) {
  return createTable([
    { title: "Round", getCell: createRoundCell },
    { title: "Outcome", getCell: describeOutcome },
    { title: "Finished", getCell: ({ summary }) => summary && formatLedgerTime(summary.time_ms, summary.time_offset_ms) },
    ...UPDATE_COLUMNS,
    { title: "Block", isNumeric: true, getCell: ({ height }) => height && createBlockLink(height) },
  ], items, emptyText, ({ round, summary }) => round ?? summary.round);
}

function createUpdatePages({ unit, updates, has_older_updates: hasOlderUpdates }, beforeRound) {
  const path = `#/units/${unit.key}?filter=saved`;
  return [
    createRoundTable(updates, `The ledger has no update of this unit${beforeRound ? ` before round ${formatCount(beforeRound)}` : ""}.`),
    (hasOlderUpdates || Boolean(beforeRound)) && html.nav({ class: "pagination", "aria-label": "Pages" },
      createButtonLink("Newest", beforeRound && path), createButtonLink("Older", hasOlderUpdates && `${path}&before_round=${updates.at(-1).round}`)),
  ];
}

function createConditionCard({ unit, health, current_round: round, sampled: isSampled, saved: isSaved }) {
  const participation = isSaved ? "Update saved in " : isSampled ? "Sampled, with no update so far, in " : "Not sampled in ";
  return html.div({ class: "card" }, createDefinitions("fields", [
    unit.enrollment === "active" && ["Condition", health ? describeCondition(health) : createIncompleteNote()],
    health && ["Last update", describeLastUpdate(health)],
    health && ["Release", health.release ? [createName(health.release), html.small({}, `Reported in round ${formatCount(health.last_report_round ?? 0)}`)] : "Not reported"],
    round > 0 && ["Current round", participation, createRoundLink(round, `round ${formatCount(round)}`)],
    ["Enrollment", createEnrollmentBadge(unit.enrollment)],
    ["Public key", createHash(unit.key)],
  ]));
}

export async function loadPage({ id, query, overview }) {
  const path = `/units/${id}`;
  const hasSavedFilter = query.filter === "saved" || Boolean(query.before_round);
  const [details, saved] = await Promise.all([
    fetchVersioned(overview.header.height, `units/${id}/rounds`, { offset: query.offset, end: query.end }),
    hasSavedFilter && allowIncomplete(overview, fetchVersioned(overview.header.height, `units/${id}`, { before_round: query.before_round })),
  ]);
  const { rounds, unit } = details;
  const sampledRound = saved?.updates?.[0]?.round ?? rounds?.items.find(({ sampled: isSampled }) => isSampled)?.summary.round;
  const list = hasSavedFilter
    ? saved && createUpdatePages(saved, query.before_round)
    : rounds && createNewestFirstPages(rounds, path, createRoundTable(rounds.items, "No round has finished yet."));
  return {
    title: getStopName(unit),
    content: [
      createPageHeader("Unit at the stop", createName(getStopName(unit))),
      createConditionCard(details),
      createCard("Rounds", createTabs("Filter of the rounds", [["Every round", `#${path}`], ["Saved updates", `#${path}?filter=saved`]], Number(hasSavedFilter)),
        list ?? createIncompleteNote()),
      createVerificationCard(overview, `unit explain --key ${id}${sampledRound ? ` --round ${sampledRound}` : ""}`,
        "This explains, from the signed manifest, why the unit's update did or did not count. With --round it explains any finished round."),
    ],
  };
}
