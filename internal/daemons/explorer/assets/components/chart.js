// A line chart over rounds. The pointer inspects a point, and a click or the arrow keys select one.
//
// The SVG stretches to its container and the labels are HTML, so no code handles a resize.

import { createSvgElement, html, updateContent } from "../dom.js";
import { formatCount, formatTime } from "../format.js";
import { createNote } from "./elements.js";
import { createEventSymbol, describeEventGroup } from "./events.js";
import { createRoundLink } from "./ledger.js";

const TICK_INTERVAL_COUNT = 4;

// The selected point and the one under the pointer, by chart. Without either, a chart shows its last point.
const selections = new Map();

/** Returns ascending round values that enclose low and high. */
function computeTicks(low, high, minStep) {
  const exactStep = Math.max(minStep, (high - low || Math.abs(high) || 1) / TICK_INTERVAL_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(exactStep));
  const factors = magnitude === minStep ? [1, 2, 5, 10] : [1, 2, 2.5, 5, 10];
  const step = factors.find((factor) => factor * magnitude >= exactStep) * magnitude;
  const first = Math.floor(low / step);
  return Array.from({ length: Math.max(1, Math.ceil(high / step) - first) + 1 }, (_, index) => (first + index) * step);
}

function createGraphic(positions, tickPositions, isStepped) {
  const segments = [];
  positions.forEach(({ x, y, isAfterGap }, index) => {
    if (index === 0 || isAfterGap) segments.push([[x, y]]); // Repeating it draws a single point as a dot.
    else if (isStepped) segments.at(-1).push([x, positions[index - 1].y]);
    segments.at(-1).push([x, y]);
  });
  if (isStepped) segments.at(-1).push([100, positions.at(-1).y]);
  return createSvgElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" },
    tickPositions.map((y) => createSvgElement("line", { x1: 0, x2: 100, y1: y, y2: y })),
    segments.map((segment) => createSvgElement("polyline", { points: segment.join(" "), class: segment.length === 2 ? "dot" : undefined })));
}

/** Returns the index that key selects, or undefined if it is no key of a slider. */
function getKeyTarget(key, index, lastIndex) {
  const targets = { ArrowLeft: index - 1, ArrowDown: index - 1, ArrowRight: index + 1, ArrowUp: index + 1, Home: 0, End: lastIndex };
  return key in targets ? Math.min(lastIndex, Math.max(0, targets[key])) : undefined;
}

function findNearestIndex(points, round) {
  const distances = points.map((point) => Math.abs(point.round - round));
  return distances.indexOf(Math.min(...distances));
}

/**
 * Returns a chart of points, each { round, time, value, note, isAfterGap }, from firstRound to lastRound.
 * Its value axis includes the values in range. eventGroups are marked below the plot. comparison, if any, is
 * { names, points }: the names of both lines, and the points of a second, dotted one.
 */
export function createChart(options) {
  const { id, label, points, firstRound, lastRound, formatValue, eventGroups, range = [], minStep = 0, isStepped, emptyText, comparison } = options;
  const comparedPoints = comparison?.points ?? [];
  if (points.length === 0) return createNote(comparison ? `${comparison.names[0]}: ${emptyText}` : emptyText);
  const selection = selections.get(id) ?? selections.set(id, {}).get(id);
  // A selected point stays selected when a later sample of the rounds omits it.
  const shown = [selection.hovered, selection.selected].find((point) => point?.round >= firstRound) ?? points.at(-1);
  const shownIndex = findNearestIndex(points, shown.round);
  const compared = comparedPoints[findNearestIndex(comparedPoints, shown.round)];
  const values = [...[...points, ...comparedPoints].map(({ value }) => value), shown.value, ...range];
  const ticks = computeTicks(Math.min(...values), Math.max(...values), minStep);
  const scaleValue = (value) => (100 * (ticks.at(-1) - value)) / (ticks.at(-1) - ticks[0]);
  const scaleRound = (round) => (100 * (round - firstRound)) / Math.max(1, lastRound - firstRound);

  const scalePoints = (line) => line.map((point) => ({ ...point, x: scaleRound(point.round), y: scaleValue(point.value) }));

  function changeSelection({ currentTarget }, change) {
    Object.assign(selection, change);
    updateContent(currentTarget.parentNode, [...createChart(options).childNodes]);
  }

  // Selecting the last point follows new rounds again.
  const selectPoint = (event, point) => changeSelection(event, { hovered: undefined, selected: point === points.at(-1) ? undefined : point });

  function findPointAtPointer({ clientX, currentTarget }) {
    const { left, width } = currentTarget.getBoundingClientRect();
    return points[findNearestIndex(points, firstRound + ((clientX - left) / width) * (lastRound - firstRound))];
  }

  function selectByKey(event) {
    const index = getKeyTarget(event.key, shownIndex, points.length - 1);
    if (index === undefined) return;
    event.preventDefault();
    selectPoint(event, points[index]);
  }

  const createAxis = (className, labels) => html.div({ class: className, "aria-hidden": "true" }, labels.map((text) => html.span({}, text)));
  return html.div({ class: "chart" },
    html.p({ class: "readout" }, html.strong({}, formatValue(shown.value)), isStepped ? " since " : " in ", createRoundLink(shown.round, `round ${formatCount(shown.round)}`),
      html.small({}, formatTime(shown.time)), html.small({ class: "point-note" }, compared
        ? `Solid: ${comparison.names[0]}. Dotted: ${comparison.names[1]}, ${formatValue(compared.value)} in round ${formatCount(compared.round)}`
        : shown.note)),
    createAxis("value-axis", ticks.map((tick) => formatValue(tick))),
    html.div({
      class: "plot", role: "slider", tabindex: 0, "aria-label": label, "aria-valuemin": 0, "aria-valuemax": points.length - 1,
      "aria-valuenow": shownIndex, "aria-valuetext": `${formatValue(shown.value)} in round ${shown.round}`,
      onpointermove: (event) => changeSelection(event, { hovered: findPointAtPointer(event) }),
      onpointerleave: (event) => changeSelection(event, { hovered: undefined }),
      onpointerup: (event) => selectPoint(event, findPointAtPointer(event)),
      onkeydown: selectByKey,
    },
    createGraphic(scalePoints(points), ticks.map(scaleValue), isStepped),
    compared && createGraphic(scalePoints(comparedPoints), [], isStepped),
    html.span({ class: "marker", style: { left: `${scaleRound(shown.round)}%`, top: `${scaleValue(shown.value)}%` } })),
    // The governance page has the same events for the keyboard.
    html.div({ class: "event-axis" }, eventGroups.map((group) => html.a({
      href: `#/rounds/${group.round}`, tabindex: -1, title: describeEventGroup(group), style: { left: `${scaleRound(group.round)}%` },
    }, createEventSymbol(group.kind)))),
    createAxis("round-axis", [...new Set([firstRound, lastRound])].map((round) => `Round ${formatCount(round)}`)));
}
