// The cards that load and search private stop names.

import { html, updateContent } from "../dom.js";
import { formatQuantity } from "../format.js";
import { countStopNames, findStops, loadStopNames } from "../names.js";
import { createCard, createNote, createPages, createTable } from "./elements.js";
import { createShortHash, createUnitLink } from "./ledger.js";

const PAGE_LENGTH = 50;

export function createNameLoaderCard() {
  const status = html.p({ role: "status", "data-preserve": "" }, countStopNames() > 0 && `${formatQuantity(countStopNames(), "name")} loaded.`);
  async function loadSelectedFile({ target }) {
    try {
      await loadStopNames(target.files[0]);
      updateContent(target.nextElementSibling, `${formatQuantity(countStopNames(), "name")} loaded.`);
      dispatchEvent(new HashChangeEvent("hashchange"));
    } catch (error) {
      updateContent(target.nextElementSibling, `The file is not the output of that command: ${error.message}`);
    }
  }
  return createCard("Private stop names", undefined,
    createNote("If the ledger has only pseudonyms, staff can load the output of ", html.code({}, "fedledger unit find --names units.csv --json"),
      ". It stays in this tab. The store supplies this page, so use one that you trust."),
    html.input({ type: "file", accept: ".json", "aria-label": "File with stop names", onchange: loadSelectedFile, style: { maxWidth: "100%" } }), status);
}

export function createNameMatchesCard(query) {
  const [units, offset] = [findStops(query.text ?? ""), Number(query.offset) || 0];
  const page = { offset, limit: PAGE_LENGTH, total: units.length, items: units.slice(offset, offset + PAGE_LENGTH) };
  return createCard(formatQuantity(units.length, "loaded name"), undefined, createPages(page, "/search", query, createTable([
    { title: "Stop", getCell: createUnitLink },
    { title: "Public key", getCell: ({ key }) => createShortHash(key) },
  ], page.items, "No loaded name matches.")));
}
