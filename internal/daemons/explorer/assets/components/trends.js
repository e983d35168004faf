// The charts of training and of model quality.

import { formatQuery, formatUrl } from "../api.js";
import { html } from "../dom.js";
import { formatChange, formatCount, formatDecimal, formatPercent, formatQuantity } from "../format.js";
import { createChart } from "./chart.js";
import { createCard, createNote, createTabs } from "./elements.js";
import { VERDICT_LABELS, createEventSymbol, formatScore } from "./events.js";
import { EVENT_STYLES, createIncompleteNote } from "./ledger.js";

const SERIES_LENGTHS = [["All rounds", undefined], ["Last 2,000", "2000"], ["Last 100", "100"]];
// Rarer kinds come last, so that they cover the others.
const MARKED_KINDS = ["release", "proposal", "replacement", "return", "rollback"];
const LEGEND = { release: "Release", rollback: "Rollback or return", replacement: "New model", proposal: "Other proposal" };

const describeEvents = ({ events }) => events?.map(({ kind, round }) => `${EVENT_STYLES[kind].label} in round ${formatCount(round)}`).join(", ");

/** Returns the points with a value. The line breaks at one without, and at skipped rounds as wide as a point. */
function selectPoints({ stride, points }, getValue, getNote = describeEvents) {
  return points.map((point, index) => {
    const previous = points[index - 1] ?? point;
    const skippedCount = point.round - previous.round - (point.index - previous.index);
    return {
      round: point.round, time: point.time_ms, value: getValue(point), isAfterGap: getValue(previous) === undefined || skippedCount >= stride,
      note: getNote(point),
    };
  }).filter(({ value }) => value !== undefined);
}

/** Returns the chart of the median of each of metrics, which are declarations. */
function listMetricCharts(series, metrics) {
  return metrics.map(({ name, unmasked: isUnmasked }) => {
    const findStatistics = (point) => point.metrics?.find(({ metric, count }) => metric.name === name && count > 0);
    const describeStatistics = ({ metric, count, mean, lower_quartile: lower, upper_quartile: upper }) =>
      `Quartiles ${formatDecimal(lower)} and ${formatDecimal(upper)}, mean ${formatDecimal(mean)}, `
      + formatQuantity(count, metric.unmasked ? "value" : "masked value");
    return [`Median ${name}`, isUnmasked ? "A metric that units report." : "Units mask this metric, so only the trend of many units is meaningful.", {
      points: selectPoints(series, (point) => findStatistics(point)?.median, (point) => findStatistics(point) && describeStatistics(findStatistics(point))),
      formatValue: formatDecimal, emptyText: "No charted round has a value.",
    }];
  });
}

/** Returns the label, the description and the options of each chart of series. */
function listCharts(series, metrics) {
  return [
    ["Median loss", "The training error that units report. Lower is better.", {
      points: selectPoints(series, (point) => (point.included_count > 0 ? point.median_loss : undefined)),
      formatValue: formatDecimal, emptyText: "No charted round has a loss.",
    }],
    ...listMetricCharts(series, metrics),
    ["Participation", "Sampled units whose update counted. A void round is 0%.", {
      points: selectPoints(series, (point) => (point.sampled_count > 0 ? point.included_count / point.sampled_count : undefined)),
      formatValue: formatPercent, range: [0, 1], emptyText: "No charted round has sampled units.",
    }],
    ["Held-out score", "A candidate's error against the released model's. Below 0% is better.", {
      points: series.scores.map(({ round, time_ms: time, score }) => ({
        round, time, value: score.median_loss_ratio - 1, isAfterGap: true, // Each has another baseline.
        note: `Candidate of round ${formatCount(score.candidate_round)}: ${VERDICT_LABELS[score.verdict]}${score.at_scale_end ? ` (${formatScore(score)})` : ""}`,
      })),
      formatValue: formatChange, range: [0], minStep: 0.001, emptyText: "No candidate has finished scoring in these rounds.",
    }],
    ["Released model", "The round whose model the stops use for predictions.", {
      points: series.releases.map(({ round, time_ms: time, target_round: value }) => ({ round, time, value })),
      formatValue: formatCount, minStep: 1, isStepped: true, emptyText: "The ledger records no release in these rounds.",
    }],
  ];
}

/** comparison, if any, is { names, series }: the names of both tasks, and the series of the second. */
export function createFigures(series, length, comparison) {
  const eventGroups = MARKED_KINDS.flatMap((kind) => series.points.flatMap(({ events = [] }) => events.filter((group) => group.kind === kind)));
  const points = [...series.points, ...comparison?.series.points ?? []];
  // The first point of a task covers the rounds before it existed.
  const firstRound = Math.min(...points.map((point) => (point.index === 0 && points.length > 1 ? point.round : point.first_round)));
  const shared = { firstRound, lastRound: Math.max(...points.map(({ round }) => round)), eventGroups: eventGroups.filter(({ round }) => round >= firstRound) };
  const metrics = [...new Map(series.points.flatMap((point) => point.metrics ?? []).map(({ metric }) => [metric.name, metric])).values()];
  const comparedCharts = comparison && listCharts(comparison.series, metrics);
  return listCharts(series, metrics).map(([label, description, options], index) => html.figure({},
    html.figcaption({}, html.h3({}, label), createNote(description)),
    createChart({
      id: `${label} ${length} ${comparison?.names}`, label, ...shared, ...options,
      comparison: comparison && { names: comparison.names, points: comparedCharts[index][2].points },
    })));
}

/** series is undefined while the store fetches older blocks. */
export function createTrendsCard(series, length) {
  const tabs = createTabs("Range of the charts",
    SERIES_LENGTHS.map(([label, value]) => [label, `#/${formatQuery({ length: value })}`]),
    SERIES_LENGTHS.findIndex(([, value]) => value === length));
  return createCard("Training over time", tabs, series === undefined ? createIncompleteNote() : [
    html.div({ class: "columns" }, createFigures(series, length)),
    html.p({ class: "note legend" }, Object.entries(LEGEND).map(([kind, label]) => html.span({}, createEventSymbol(kind), " ", label)),
      html.a({ href: "#/governance" }, "Who signed them"), html.a({ href: formatUrl("rounds.csv", { length }), download: "rounds.csv" }, "Download CSV")),
    createNote("A gap stands for rounds without a value, such as skipped ones.",
      series.stride > 1 && ` Loss, metrics and participation are a sample of one round in every ${formatCount(series.stride)}; the CSV and fedledger metrics have all.`),
  ]);
}
