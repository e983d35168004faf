// The health of every store.

import { fetchJson } from "../api.js";
import { createCard, createName, createNote, createPageHeader, createTable } from "../components/elements.js";
import { createDepotDiagram, createHealthBadge, createHealthSection, describeHealthyCount } from "../components/health.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatPercent } from "../format.js";

function describeQuorum(depotCount) {
  const faultCount = Math.floor((depotCount - 1) / 3);
  return `${depotCount - faultCount} of the ${depotCount} depots sign every block, so training continues with any ${faultCount} down.`;
}

function createStoreTable(depots) {
  const createStatusColumn = (title, formatStatus) => ({ title, isNumeric: true, getCell: ({ status }) => status && formatStatus(status) });
  return createTable([
    { title: "Depot", getCell: ({ depotName }) => createName(depotName) },
    { title: "Store", getCell: ({ name }) => createName(name) },
    { title: "Health", getCell: createHealthBadge },
    { title: "Release", getCell: ({ status }) => (status?.version ? createName(status.version.slice(0, 64)) : undefined) },
    createStatusColumn("Height", (status) => formatCount(status.height)),
    createStatusColumn("Round", (status) => formatCount(status.round.number)),
    createStatusColumn("Missing updates", (status) => formatCount(status.missing_blob_count)),
    createStatusColumn("Missing blocks", (status) => formatCount(status.missing_block_count)),
    createStatusColumn("Disk free", (status) => formatPercent(status.disk_free_bytes / Math.max(1, status.disk_total_bytes))),
  ], depots.flatMap((depot) => depot.stores.map((store) => ({ ...store, depotName: depot.name }))));
}

export async function loadPage({ overview }) {
  const depots = await fetchJson("depots");
  return {
    title: "Depots",
    content: [
      createPageHeader("Network", "Depots", html.p({}, describeQuorum(depots.length))),
      createHealthSection(
        createCard(describeHealthyCount(depots), undefined, createDepotDiagram(depots)),
        createCard("Stores", undefined, createNote("Each store reports its own condition, without a signature."), createStoreTable(depots))),
      createVerificationCard(overview, "status", "This asks every store directly, and compares its answer with the latest signed block."),
    ],
  };
}
