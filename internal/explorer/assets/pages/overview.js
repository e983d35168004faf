// The start page: the live round, trends, depot health and the latest rounds.

import { fetchJson, formatQuery } from "../api.js";
import { createChart } from "../components/chart.js";
import { createCard, createDefinitions, createNote, createTabs } from "../components/elements.js";
import { createDepotDiagram, describeHealthyCount } from "../components/health.js";
import { createBlockLink, createSummaryTable } from "../components/ledger.js";
import { createRoundProgress } from "../components/progress.js";
import { createVerificationCard } from "../components/verification.js";
import { html, updateContent } from "../dom.js";
import { formatCount, formatDecimal, formatDuration, formatPercent } from "../format.js";

const LATEST_ROUND_COUNT = 5;
const SERIES_LENGTHS = [["All rounds", undefined], ["Last 2,000", "2000"], ["Last 100", "100"]];

function createIntroduction(overview) {
  return [
    html.h1({}, "Bus stops train one model. Anyone can check it."),
    html.p({}, "Each stop learns from its own sensors, and keeps its data. Seven depots record every contribution in this ledger."),
    createDefinitions("statistics", [
      ["Active units", formatCount(overview.active_unit_count)],
      ["Round period", formatDuration(overview.round_period_ms)],
      ["Latest block", createBlockLink(overview.header.height)],
    ]),
  ];
}

function createTrends({ stride, points }, length) {
  const tabs = createTabs("Range of the charts",
    SERIES_LENGTHS.map(([label, value]) => [label, `#/${formatQuery({ length: value })}`]),
    SERIES_LENGTHS.findIndex(([, value]) => value === length));
  const createFigure = (label, description, options) => html.figure({},
    html.figcaption({}, html.h3({}, label), createNote(description)), createChart({ label, ...options }));
  return createCard("Training over time", tabs,
    html.div({ class: "columns" },
      createFigure("Median loss", "The prediction error that units report. Lower is better.", {
        points: points.filter((point) => point.included_count > 0), getValue: (point) => point.median_loss, formatValue: formatDecimal,
      }),
      createFigure("Participation", "Sampled units whose update counted. A void round is 0%.", {
        points, getValue: (point) => point.included_count / Math.max(1, point.sampled_count), formatValue: formatPercent, range: [0, 1],
      })),
    stride > 1 && createNote(`The charts show a sample of one round in every ${formatCount(stride)}.`));
}

export async function loadPage({ query: { length }, overview: initialOverview }) {
  const introduction = html.div({ class: "introduction" });
  const progress = html.section({ class: "card progress" });
  const [trends, depots, rounds] = [html.div({}), html.div({}), html.div({})];
  let shownSummaryCount;

  async function refreshHistory(summaryCount) {
    if (summaryCount === shownSummaryCount) return;
    const [series, page] = await Promise.all([fetchJson("series", { length }), fetchJson("rounds")]);
    updateContent(trends, createTrends(series, length));
    updateContent(rounds, createCard("Latest rounds", html.a({ href: "#/rounds" }, "All rounds"),
      createSummaryTable(page.items.slice(0, LATEST_ROUND_COUNT))));
    shownSummaryCount = page.total; // A proxy may have answered with an older page.
  }

  async function refreshDepots() {
    const health = await fetchJson("depots");
    updateContent(depots, createCard("Depots", html.a({ href: "#/depots" }, describeHealthyCount(health)), createDepotDiagram(health)));
  }

  async function refresh(overview) {
    updateContent(introduction, createIntroduction(overview));
    updateContent(progress, createRoundProgress(overview));
    await Promise.all([refreshHistory(overview.summary_count), refreshDepots()]);
  }

  await refresh(initialOverview);
  const verification = createVerificationCard(initialOverview, "status",
    "This checks the signatures on the latest block, and shows the current round and the health of every depot.");
  return { title: "Overview", content: [html.div({ class: "hero" }, introduction, progress), trends, depots, rounds, verification], refresh };
}
