// The health of the depots, which their stores report without a signature.

import { html } from "../dom.js";
import { createBadge, createName } from "./elements.js";

// The conditions of a store.
const HEALTH_BADGES = {
  ok: ["good", "Healthy"],
  catching_up: ["warning", "Catching up"],
  behind: ["warning", "Behind"],
  validator_unreachable: ["warning", "Validator down"],
  validator_not_ready: ["warning", "Validator not voting"],
  damaged_database: ["warning", "Database damaged"],
  disk_full: ["bad", "Disk full"],
  wrong_name: ["bad", "Wrong store name"],
  invalid_status: ["bad", "Invalid status"],
  unreachable: ["bad", "Unreachable"],
};

function assessStore({ health, status }) {
  const isDamaged = status?.damaged_database_count > 0 || status?.validator_damaged_database_count > 0;
  return HEALTH_BADGES[isDamaged && health === "ok" ? "damaged_database" : health];
}

export const createHealthBadge = (store) => createBadge(...assessStore(store));

/** Returns the badge arguments of a depot: those of its stores if they agree. */
function assessDepot({ stores }) {
  return new Set(stores.map(assessStore)).size === 1 ? assessStore(stores[0]) : ["warning", "Degraded"];
}

export function describeHealthyCount(depots) {
  return `${depots.filter((depot) => assessDepot(depot)[0] === "good").length} of ${depots.length} healthy`;
}

/** Returns a section that the style sheet hides while the store does not answer, because it would be out of date. */
export const createHealthSection = (...content) => html.div({ class: "stack depot-health" }, content);

/** Returns the depots as the stations of a line diagram. */
export function createDepotDiagram(depots) {
  return html.ul({ class: "depot-diagram" }, depots.map((depot) => {
    const [tone, label] = assessDepot(depot);
    return html.li({ class: tone }, createName(depot.name), html.small({}, label));
  }));
}
