// Search results. Without a text, the list of all units.

import { fetchVersioned, formatQuery, getHistoryVersion } from "../api.js";
import { createCard, createName, createNote, createPageHeader, createPages, createTable } from "../components/elements.js";
import { createBlockLink, createEnrollmentBadge, createRoundLink, createShortHash, createUnitLink } from "../components/ledger.js";
import { createNameLoaderCard, createNameMatchesCard } from "../components/names.js";
import { createStopTabs } from "../components/units.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatQuantity } from "../format.js";
import { countStopNames, findStops } from "../names.js";

const NUMBER_OR_HASH_PATTERN = /^((round|block|height|depot)?[\s#-]*[\d,]+|(0x|sha256:)?[0-9a-f]{6,})$/i;
// The store's numberPattern.
const NUMBER_PATTERN = /^(round|block|height|depot)?[\s#]*(\d[\d,]*)$/;

function createRecordsCard(result, query) {
  const { round, height, depots = [], model_rounds: modelRounds = [], model_heights: modelHeights = [], updates = [], unsearched_round: unsearchedRound } = result;
  const { manifest_rounds: manifestRounds = [], proposal_heights: proposalHeights = [] } = result;
  const linkRound = (number) => createRoundLink(number, `round ${formatCount(number)}`);
  const records = [
    round !== undefined && createRoundLink(round, `Round ${formatCount(round)}`),
    height !== undefined && createBlockLink(height, `Block ${formatCount(height)}`),
    ...depots.map((name) => ["The depot ", html.a({ href: "#/depots" }, createName(name))]),
    ...modelRounds.map((number) => ["A model file of ", linkRound(number)]),
    ...modelHeights.map((number) => ["A model file installed by ", createBlockLink(number, `block ${formatCount(number)}`)]),
    ...manifestRounds.map((number) => ["The manifest of ", linkRound(number)]),
    ...proposalHeights.map((number) => ["A proposal in ", createBlockLink(number, `block ${formatCount(number)}`)]),
    ...updates.map((update) => ["The update of ", createUnitLink(update.unit), " in ", linkRound(update.round)]),
  ].filter(Boolean);
  return Boolean(records.length > 0 || unsearchedRound || result.incomplete) && html.div({}, createCard("Ledger records", undefined,
    records.length > 0 && html.ul({ class: "record-links" }, records.map((record) => html.li({}, record))),
    result.incomplete && createNote("This depot is still fetching older blocks, so it cannot search all hashes. Another depot can."),
    unsearchedRound && createNote(`The blocks and updates up to round ${formatCount(unsearchedRound)} have not been searched. `,
      html.a({ href: `#/search${formatQuery({ text: query.text, scope: query.scope, last_round: unsearchedRound })}` }, "Search older rounds"))));
}

/** Matches the rounds, blocks and depots in the browser, because the store must not learn a private name from a search. */
async function searchPrivately(text, overview) {
  const depots = text ? await fetchVersioned(overview.governance, "depots") : [];
  const [, kind = "", digits] = NUMBER_PATTERN.exec(text?.trim().toLowerCase() ?? "") ?? [];
  const number = Number(digits?.replaceAll(",", ""));
  return {
    round: ["", "round"].includes(kind) && number >= 1 && number <= overview.round.number ? number : undefined,
    height: ["", "block", "height"].includes(kind) && number <= overview.header.height ? number : undefined,
    depots: depots.filter(({ name, index }) => name.toLowerCase().includes(text.toLowerCase()) || (kind === "depot" && index === number))
      .map(({ name }) => name),
  };
}

export async function loadPage({ query, overview }) {
  const text = query.text ?? "";
  // With names loaded, the store sees only a number or hash that matches none of them, unless the reader asks.
  const isPrivate = countStopNames() > 0 && query.scope !== "ledger" && (!NUMBER_OR_HASH_PATTERN.test(text) || findStops(text).length > 0);
  const { units, ...result } = isPrivate
    ? await searchPrivately(query.text, overview)
    : await fetchVersioned(getHistoryVersion(overview), "search", { text: query.text, offset: query.offset, last_round: query.last_round });
  const records = createRecordsCard(result, query);
  return {
    title: query.text ? "Search" : "Stops",
    content: [
      query.text ? createPageHeader("Search results for", createName(query.text)) : createPageHeader("Network", "Stops", createStopTabs(0)),
      records,
      isPrivate && html.div({ "data-key": "names" }, createNameMatchesCard(query), createNote(
        html.a({ href: `#/search${formatQuery({ text: query.text, scope: "ledger" })}` }, text ? "Search the ledger and its public names" : "List all stops of the ledger"),
        text && ", which sends this text to the store.")),
      units && (units.total > 0 || !records) && html.div({ "data-key": "units" },
        createCard(formatQuantity(units.total, "unit"), undefined, createPages(units, "/search", query, createTable([
          { title: "Stop", getCell: createUnitLink },
          { title: "Enrollment", getCell: ({ enrollment }) => createEnrollmentBadge(enrollment) },
          { title: "Public key", getCell: ({ key }) => createShortHash(key) },
        ], units.items, `Nothing matches${query.last_round ? ` up to round ${formatCount(query.last_round)}` : ""}. A key or hash needs at least its first six digits.`)))),
      createNameLoaderCard(),
      createVerificationCard(overview, "audit --ledger-only", "This replays the whole ledger, including every enrollment and revocation."),
    ],
  };
}
