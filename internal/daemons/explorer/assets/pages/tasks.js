// The list of tasks, and the comparison of the task of the page with another.

import { allowIncomplete, fetchVersioned, formatQuery, formatTaskHref, getHistoryVersion } from "../api.js";
import { createCard, createName, createNote, createPageHeader, createTable, createTabs } from "../components/elements.js";
import { createIncompleteNote } from "../components/ledger.js";
import { describePhase } from "../components/progress.js";
import { createFigures } from "../components/trends.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatPercent, formatQuantity } from "../format.js";

const BUCKET_COUNT = 65536;
const STATUS_LABELS = { paused: "Paused", removed: "Removed" };

function describeEligibleUnits({ bucket_count: bucketCount, unit_count: unitCount }) {
  if (unitCount > 0) return formatQuantity(unitCount, "listed unit");
  return bucketCount > 0 ? `${formatPercent(bucketCount / BUCKET_COUNT)} of the fleet` : "All";
}

const COLUMNS = [
  { title: "Task", getCell: ({ name }) => html.a({ href: formatTaskHref(name) }, createName(name)) },
  { title: "State", getCell: (task) => STATUS_LABELS[task.status] ?? describePhase(task) },
  { title: "Started from", getCell: ({ source }) => (source ? createName(source) : undefined) },
  { title: "Eligible units", getCell: describeEligibleUnits },
  { title: "Runs", getCell: ({ round_interval: interval }) => (interval > 1 ? `Every ${formatCount(interval)} rounds` : "Every round") },
  { title: "Updates", isNumeric: true, getCell: ({ update_count: count, round }) => `${formatCount(count)} of ${formatCount(round.sampled_count)}` },
  { title: "Released round", isNumeric: true, getCell: ({ released_round: round }) => formatCount(round) },
];

async function createComparisonCard(overview, requestedName) {
  const { name } = overview.task;
  const others = overview.tasks.map((task) => task.name).filter((other) => other !== name);
  const otherIndex = Math.max(0, others.indexOf(requestedName));
  const names = [name, others[otherIndex]];
  // The charts start with the later task.
  const length = Math.min(...overview.tasks.filter((task) => names.includes(task.name)).map((task) => task.summary_count));
  const [series, otherSeries] = await Promise.all(names.map((task) =>
    allowIncomplete(overview, fetchVersioned(getHistoryVersion(overview), "series", { task, length }))));
  return createCard(["Compare ", createName(name), " with"],
    createTabs("Compared task", others.map((other) => [createName(other), `#/tasks${formatQuery({ compare: other })}`]), otherIndex),
    series && otherSeries ? html.div({ class: "columns" }, createFigures(series, undefined, { names, series: otherSeries })) : createIncompleteNote(),
    html.p({ class: "note legend" }, "Compare from another task: ",
      others.map((other) => html.a({ href: formatTaskHref(other, `/tasks${formatQuery({ compare: name })}`) }, createName(other)))));
}

export async function loadPage({ query, overview }) {
  const { tasks } = overview;
  return {
    title: "Tasks",
    content: [
      createPageHeader("Ledger", "Tasks"),
      createCard("Models that the fleet trains", undefined,
        tasks ? createTable(COLUMNS, tasks, "", ({ name }) => name) : createNote("The network trains only the task default.")),
      tasks?.length > 1 && await createComparisonCard(overview, query.compare),
      createVerificationCard(overview, "status", "This checks the signatures on the latest block, and shows every task."),
    ],
  };
}
