// A line chart over rounds, which the pointer and the arrow keys inspect.
//
// The SVG stretches to its container and the labels are HTML, so no code handles a resize.

import { createSvgElement, html, replaceContent } from "../dom.js";
import { formatCount, formatTime } from "../format.js";
import { createNote } from "./elements.js";
import { createRoundLink } from "./ledger.js";

const TICK_INTERVAL_COUNT = 4;

/** Returns ascending round values that enclose low and high. */
function computeTicks(low, high) {
  const minStep = (high - low || Math.abs(high) || 1) / TICK_INTERVAL_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = [1, 2, 2.5, 5, 10].find((factor) => factor * magnitude >= minStep) * magnitude;
  const first = Math.floor(low / step);
  return Array.from({ length: Math.max(1, Math.ceil(high / step) - first) + 1 }, (_, index) => (first + index) * step);
}

function createGraphic(positions, tickPositions) {
  const line = positions.map(({ x, y }) => `${x},${y}`).join(" ");
  return createSvgElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" },
    tickPositions.map((y) => createSvgElement("line", { x1: 0, x2: 100, y1: y, y2: y })),
    createSvgElement("polygon", { points: `${positions[0].x},100 ${line} ${positions.at(-1).x},100` }),
    createSvgElement("polyline", { points: line }));
}

/** Returns the index that key selects, or undefined if it is no key of a slider. */
function getKeyTarget(key, index, lastIndex) {
  const targets = { ArrowLeft: index - 1, ArrowDown: index - 1, ArrowRight: index + 1, ArrowUp: index + 1, Home: 0, End: lastIndex };
  return key in targets ? Math.min(lastIndex, Math.max(0, targets[key])) : undefined;
}

function findNearestIndex(positions, x) {
  const distances = positions.map((position) => Math.abs(position.x - x));
  return distances.indexOf(Math.min(...distances));
}

/** Returns a chart of getValue(point) over point.round. Its axis includes the values in range. */
export function createChart({ label, points, getValue, formatValue, range = [] }) {
  if (points.length === 0) return createNote("No round has a value yet.");
  const values = points.map(getValue);
  const ticks = computeTicks(Math.min(...values, ...range), Math.max(...values, ...range));
  const [firstRound, lastRound] = [points[0].round, points.at(-1).round];
  const scaleValue = (value) => (100 * (ticks.at(-1) - value)) / (ticks.at(-1) - ticks[0]);
  const scaleRound = (round) => (firstRound === lastRound ? 0 : (100 * (round - firstRound)) / (lastRound - firstRound));
  const positions = points.map((point, index) => ({ x: scaleRound(point.round), y: scaleValue(values[index]) }));

  const readout = html.p({ class: "readout" });
  const marker = html.span({ class: "marker" });
  const plot = html.div({
    class: "plot", role: "slider", tabindex: 0, "aria-label": label, "aria-valuemin": 0, "aria-valuemax": points.length - 1,
    onpointermove: selectAtPointer, onpointerdown: selectAtPointer, onkeydown: selectByKey,
  }, createGraphic(positions, ticks.map(scaleValue)), marker);

  function selectPoint(index) {
    const { round, time_ms: time } = points[index];
    replaceContent(readout, html.strong({}, formatValue(values[index])), " in ", createRoundLink(round, `round ${formatCount(round)}`),
      html.small({}, formatTime(time)));
    Object.assign(marker.style, { left: `${positions[index].x}%`, top: `${positions[index].y}%` });
    Object.assign(plot, { ariaValueNow: index, ariaValueText: `${formatValue(values[index])} in round ${round}` });
  }

  function selectAtPointer({ clientX }) {
    const { left, width } = plot.getBoundingClientRect();
    selectPoint(findNearestIndex(positions, (100 * (clientX - left)) / width));
  }

  function selectByKey(event) {
    const index = getKeyTarget(event.key, Number(plot.ariaValueNow), points.length - 1);
    if (index === undefined) return;
    event.preventDefault();
    selectPoint(index);
  }

  selectPoint(points.length - 1);
  const createAxis = (className, labels) => html.div({ class: className, "aria-hidden": "true" }, labels.map((text) => html.span({}, text)));
  return html.div({ class: "chart" }, readout, createAxis("value-axis", ticks.map((tick) => formatValue(tick))), plot,
    createAxis("round-axis", [...new Set([firstRound, lastRound])].map((round) => `Round ${formatCount(round)}`)));
}
