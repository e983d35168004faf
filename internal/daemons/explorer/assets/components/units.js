// The condition of a unit, in plain words.

import { html } from "../dom.js";
import { formatCount, formatQuantity, formatTime } from "../format.js";
import { createBadge, createTabs } from "./elements.js";
import { createRoundLink } from "./ledger.js";

// The label and explanation of each cause. The unit reports the first six, and the ledger records the others.
export const CAUSES = {
  trainer: ["Trainer", "It reports that its trainer failed."],
  data: ["Data", "It reports that it has no usable sensor data."],
  quota: ["Quota", "It reports that it has reached its monthly traffic limit."],
  link: ["Link", "It reports that a download or upload failed."],
  disk: ["Disk", "It reports that it cannot write to its disk."],
  base: ["Frozen base", "It reports that it is still downloading the frozen base of the model."],
  l2_bound: ["Out of bounds", "Its last update was excluded for exceeding the bound."],
  replayed_content: ["Repeated update", "Its last update was excluded for repeating an earlier one."],
};

export function describeCondition({ condition, cause, missing_sensor_key: sensorKey, missed_count: missedCount, outage_count: outageCount }) {
  const count = missedCount + outageCount;
  const missed = count > 0 && `No update in its last ${count === 1 ? "sampled round" : formatQuantity(count, "sampled round")}.`
    + (outageCount > 0 ? ` The network had an outage in ${formatCount(outageCount)} of them.` : "");
  const [tone, label] = {
    failing: ["bad", `Failing: ${CAUSES[cause]?.[0].toLowerCase() ?? cause}`], silent: ["bad", "Silent"], new: ["neutral", "No update yet"],
    reporting: missed ? ["warning", "Missing rounds"] : ["good", "Reporting"],
  }[condition];
  const explanation = sensorKey ? `It reports that its sensor file needs the setting ${sensorKey} in [sensor].` : CAUSES[cause]?.[1];
  return [createBadge(tone, label), html.small({}, explanation, " ", missed)];
}

export function describeLastUpdate({ last_update_round: round, last_update_time_ms: time }) {
  return round ? [createRoundLink(round, `Round ${formatCount(round)}`), html.small({}, formatTime(time))] : "None in a finished round";
}

export const createStopTabs = (currentIndex) => createTabs("Lists of stops", [["All stops", "#/search"], ["Silent and failing", "#/faults"]], currentIndex);
