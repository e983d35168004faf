// The silent and failing units.

import { fetchResponse, fetchVersioned, formatQuery, formatUrl, getHistoryVersion } from "../api.js";
import { createCard, createDefinitions, createName, createNote, createPageHeader, createPages, createTable, createTabs } from "../components/elements.js";
import { createUnitLink } from "../components/ledger.js";
import { createNameLoaderCard } from "../components/names.js";
import { CAUSES, createStopTabs, describeCondition, describeLastUpdate } from "../components/units.js";
import { createVerificationCard } from "../components/verification.js";
import { html, updateContent } from "../dom.js";
import { formatCount, formatQuantity } from "../format.js";
import { countStopNames, insertStopNames } from "../names.js";

const THRESHOLDS = [["1 missed round", "1"], ["5", undefined], ["10", "10"]];

function createDownloadLink(url) {
  async function downloadWithNames(event) {
    if (countStopNames() === 0) return;
    event.preventDefault();
    const status = event.currentTarget.nextElementSibling;
    try {
      const href = URL.createObjectURL(new Blob(["\ufeff", insertStopNames(await (await fetchResponse(url)).text())], { type: "text/csv" }));
      html.a({ href, download: "faults.csv" }).click();
      updateContent(status);
    } catch (error) {
      updateContent(status, `The download failed: ${error.message}`);
    }
  }
  return html.p({}, html.a({ href: url, download: "faults.csv", onclick: downloadWithNames }, "Download CSV"), html.small({ role: "status", "data-preserve": "" }));
}

export async function loadPage({ query, overview }) {
  const { counts, units } = await fetchVersioned(getHistoryVersion(overview), "faults", { min_missed: query.min_missed, offset: query.offset });
  const tabs = createTabs("Missed rounds from which a unit is silent",
    THRESHOLDS.map(([label, value]) => [label, `#/faults${formatQuery({ min_missed: value })}`]), THRESHOLDS.findIndex(([, value]) => value === query.min_missed));
  return {
    title: "Silent and failing stops",
    content: [
      createPageHeader("Network", "Stops", createStopTabs(1)),
      units.total > 0 && html.div({ class: "card" }, createDefinitions("statistics",
        Object.entries(counts).map(([cause, count]) => [cause === "silent" ? "Silent" : CAUSES[cause]?.[0] ?? cause, formatCount(count)]))),
      createCard(`${formatCount(units.total)} of ${formatQuantity(overview.active_unit_count, "active unit")}`, tabs,
        createNote(`A unit is silent after ${formatQuantity(Number(query.min_missed ?? 5), "consecutive sampled round")} without an update, unless it has reported a cause in the last 300 rounds. `
          + "The list changes when a round ends."),
        createDownloadLink(formatUrl("faults.csv", { min_missed: query.min_missed })),
        createPages(units, "/faults", query, createTable([
          { title: "Stop", getCell: ({ unit }) => createUnitLink(unit) },
          { title: "Condition", getCell: describeCondition },
          { title: "Last update", getCell: describeLastUpdate },
          { title: "Release", getCell: ({ release }) => (release ? createName(release) : "Not reported") },
        ], units.items, "No unit is silent or failing.", ({ unit }) => unit.key))),
      createNameLoaderCard(),
      createVerificationCard(overview, "audit --ledger-only", "This checks every sample and saved update. Causes and releases are the units' own reports, and are not on the ledger."),
    ],
  };
}
