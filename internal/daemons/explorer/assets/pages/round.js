// One round: its outcome, sampled units, bounds and manifest.

import { allowIncomplete, fetchVersioned, formatQuery, getHistoryVersion } from "../api.js";
import {
  createBadge, createButtonLink, createCard, createDefinitions, createHash, createName, createNote, createPageHeader,
  createPages, createTable, createTabs,
} from "../components/elements.js";
import { createEventTable } from "../components/events.js";
import { UPDATE_COLUMNS, createBlockLink, createIncompleteNote, createOutcomeBadge, createUnitLink, describeResult, isIdle } from "../components/ledger.js";
import { createRoundProgress } from "../components/progress.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatDecimal, formatPercent, formatQuantity, formatLedgerTime } from "../format.js";

const ASSESSMENT_BADGES = {
  suitable: ["good", "Suitable"], too_loose: ["warning", "Too loose"], too_tight: ["warning", "Too tight"], unknown: ["neutral", "No updates"],
};

function describeOutcome({ summary, manifest }) {
  switch (summary.reason) {
    case "skipped":
      return isIdle(summary) ? "The task was paused, not added yet or between two of its rounds, so it sampled no unit."
        : "The network or the previous model was not ready in time, so this round number was skipped and no unit was sampled.";
    case "too_few_updates":
      return `The round needed ${formatQuantity(manifest.min_updates, "update")} by its cutoff. The model did not change.`;
    case "abandoned":
      return "The operators abandoned this round by a signed proposal. The model did not change.";
    default:
      return `The updates of ${formatQuantity(summary.included_count, "unit")} were combined into a new model.`;
  }
}

function createHeader(round, { summary, ...details }) {
  const neighbors = html.nav({ class: "neighbors", "aria-label": "Neighboring rounds" },
    createButtonLink("Previous", round > 1 && `#/rounds/${(summary?.first_round ?? round) - 1}`),
    createButtonLink("Next", Boolean(summary) && `#/rounds/${summary.round + 1}`));
  return createPageHeader("Training round", `Round ${formatCount(round)}`, neighbors,
    summary && html.p({}, createOutcomeBadge(summary), " ", describeOutcome({ summary, ...details })));
}

function createStatistics({ summary, manifest }) {
  return html.div({ class: "card" }, createDefinitions("statistics", [
    ["Sampled units", formatCount(manifest.sampled_count)],
    ["Saved updates", formatCount(manifest.committed_count)],
    ["Excluded updates", formatCount(manifest.excluded_count)],
    ["Median loss", summary?.included_count > 0 ? formatDecimal(summary.median_loss) : "–"],
  ]));
}

function createUnitsCard(round, { summary, manifest }, query) {
  const path = `/rounds/${round}`;
  const filters = [
    ["all", "All", manifest.sampled_count],
    ["included", "Within bounds", manifest.committed_count - manifest.excluded_count],
    ["excluded", "Excluded", manifest.excluded_count],
    ["missing", "No update", manifest.sampled_count - manifest.committed_count],
  ];
  const tabs = createTabs("Filter of the units",
    filters.map(([filter, label, count]) => [`${label} (${formatCount(count)})`, `#${path}${formatQuery({ filter })}`]),
    filters.findIndex(([filter]) => filter === (query.filter || "all")));
  return createCard("Sampled units", tabs, createPages(manifest.units, path, query, createTable([
    { title: "Stop", getCell: ({ unit }) => createUnitLink(unit) },
    { title: "Result", getCell: (participation) => describeResult(participation, summary) },
    ...UPDATE_COLUMNS,
  ], manifest.units.items, "No unit matches this filter.", ({ unit }) => unit.key)));
}

function createMetricsCard(metrics) {
  const statistics = { Mean: "mean", "Lower quartile": "lower_quartile", Median: "median", "Upper quartile": "upper_quartile" };
  return createCard("Metrics", undefined, createTable([
    { title: "Metric", getCell: ({ metric }) => [createName(metric.name), html.small({}, metric.unmasked ? "Unmasked" : "Masked")] },
    { title: "Values", isNumeric: true, getCell: ({ count }) => formatCount(count) },
    ...Object.entries(statistics).map(([title, key]) => ({ title, isNumeric: true, getCell: (row) => (row.count > 0 ? formatDecimal(row[key]) : "–") })),
  ], metrics));
}

function createPhasesCard({ download, training, upload, commit, cutoff_ms: cutoff, publication_ms: publication }) {
  const rows = [
    ["Download", "Duration", download], ["Training", "Duration", training], ["Upload", "Duration", upload],
    ["Update saved", "Since the opening", commit], ["Cutoff", "Since the opening", cutoff && { last_ms: cutoff }],
    ["Model published", "Since the opening", publication && { last_ms: publication }],
  ].filter(([, , values]) => values).map(([name, origin, values]) => ({ name, origin, ...values }));
  const formatSeconds = (milliseconds) => `${(milliseconds / 1000).toFixed(2)} s`;
  const columns = [["Units", "count", formatCount], ["50%", "p50_ms"], ["90%", "p90_ms"], ["Last", "last_ms"]];
  return createCard("Phases", undefined,
    createNote(upload ? "Durations are the claims of the units that uploaded to this store. The other times are on the ledger."
      : "This store has no download, training and upload times of this round. Another store may have some."),
    createTable([
      { title: "Phase", getCell: ({ name, origin }) => [name, html.small({}, origin)] },
      ...columns.map(([title, key, format = formatSeconds]) =>
        ({ title, isNumeric: true, getCell: (row) => (key in row ? format(row[key]) : undefined) })),
    ], rows));
}

function createBoundsCard({ bounds }) {
  return createCard("Bounds", undefined,
    createNote("A bound limits how far one update can move the model. It is too loose if the median norm is below 10% of it, "
      + "and too tight if at least 99% of the updates were clipped to fit."),
    createTable([
      { title: "Tensor group", getCell: (bound) => [createName(bound.group), html.small({}, `Group ${bounds.indexOf(bound)}`)] },
      { title: "Assessment", getCell: (bound) => createBadge(...ASSESSMENT_BADGES[bound.assessment]) },
      { title: "L2 bound", isNumeric: true, getCell: (bound) => formatDecimal(bound.l2_bound) },
      { title: "Median norm", isNumeric: true, getCell: (bound) => formatPercent(bound.median_norm_ratio) },
      { title: "Clipped", isNumeric: true, getCell: (bound) => `${formatCount(bound.clipped_count)} of ${formatCount(bound.included_count)}` },
    ], bounds));
}

function createRecordCard({ summary, current, manifest, expired: isExpired, time_offset_ms: timeOffset }) {
  const isClosed = manifest && current?.phase !== "open";
  const describeBlock = (height, time) => [createBlockLink(height, `Block ${formatCount(height)}`), time && `, ${formatLedgerTime(time, timeOffset)}`];
  return createCard("Ledger record", undefined, createDefinitions("fields", [
    manifest && ["Opened", describeBlock((summary ?? current).open_height)],
    isClosed && ["Cutoff", describeBlock(manifest.cutoff_height, manifest.cutoff_time_ms)],
    summary && ["Finished", describeBlock(summary.height, summary.time_ms)],
    isClosed && ["Manifest", createHash((summary ?? current).manifest)],
    manifest && ["Base model", createHash(manifest.base_model.model)],
    summary && ["Resulting model", createHash(summary.model.model)],
    manifest && isExpired && ["Content", "The retention period of the updates has expired. Their hashes remain on the ledger."],
  ]));
}

function selectCommand(round, details) {
  if (details.current) {
    return [`audit --follow --round ${round}`, "This waits until the round finishes, and then recomputes its model bit for bit."];
  }
  if (details.expired || details.summary.outcome !== "aggregated") {
    return [`audit --ledger-only --round ${round}`, "This checks every block, signature, sample, cutoff and exclusion of the round."];
  }
  return [`audit --round ${round}`, "This downloads the round's updates, checks every signature and exclusion, and recomputes the model bit for bit."];
}

function createEventCards(history, summary) {
  const createSection = (title, content) => html.div({ "data-key": title }, createCard(title, undefined, content));
  if (!history) return createSection("Proposals and releases", createIncompleteNote());
  return [
    summary?.discarded && createSection("The training of this round was discarded", createEventTable([history.discarded_by])),
    history.events.length > 0 && createSection("Proposals and releases", createEventTable(history.events)),
  ];
}

export async function loadPage({ id, query, overview }) {
  const [round, version] = [Number(id), getHistoryVersion(overview)];
  const isCurrent = round === overview.round.number;
  const [record, history] = await Promise.all([
    fetchVersioned(isCurrent ? overview.header.height : version, `rounds/${round}`, { filter: query.filter, offset: query.offset }),
    allowIncomplete(overview, fetchVersioned(version, `rounds/${round}/events`)),
  ]);
  const isDiscarded = Boolean(history?.discarded_by) && record.summary?.outcome === "aggregated";
  const details = { ...record, summary: record.summary && { ...record.summary, discarded: isDiscarded, released: history?.released } };
  return {
    title: `Round ${round}`,
    content: [
      createHeader(round, details),
      isCurrent && html.section({ class: "card progress", "data-key": "progress" }, createRoundProgress(overview)),
      createEventCards(history, details.summary),
      details.manifest && createStatistics(details),
      details.metrics && createMetricsCard(details.metrics),
      details.lacks_metrics && createCard("Metrics", undefined, createIncompleteNote()),
      createRecordCard(details),
      details.manifest && createUnitsCard(round, details, query),
      details.phases && createPhasesCard(details.phases),
      details.manifest && createBoundsCard(details.manifest),
      createVerificationCard(overview, ...selectCommand(round, details)),
    ],
  };
}
