// Search results. Without a text, the list of all units.

import { fetchJson } from "../api.js";
import { createCard, createName, createPageHeader, createPagination, createTable } from "../components/elements.js";
import { createBlockLink, createEnrollmentBadge, createRoundLink, createShortHash, createUnitLink } from "../components/ledger.js";
import { createNameLoaderCard, createNameMatchesCard } from "../components/names.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatQuantity } from "../format.js";
import { countStopNames } from "../names.js";

const NUMBER_OR_KEY_PATTERN = /^([\d,]+|[0-9a-f]{6,})$/i;

export async function loadPage({ query, overview }) {
  // The store must not learn a private name from a search.
  const hasNameSearch = Boolean(query.text) && countStopNames() > 0;
  const isTextPrivate = hasNameSearch && !NUMBER_OR_KEY_PATTERN.test(query.text);
  const { round, height, units } = isTextPrivate ? {} : await fetchJson("search", { text: query.text, offset: query.offset });
  const recordLinks = [
    round !== undefined && createRoundLink(round, `Round ${formatCount(round)}`),
    height !== undefined && createBlockLink(height, `Block ${formatCount(height)}`),
  ].filter(Boolean);
  return {
    title: query.text ? "Search" : "Stops",
    content: [
      query.text ? createPageHeader("Search results for", createName(query.text)) : createPageHeader("Network", "Stops"),
      recordLinks.length > 0 && createCard("Rounds and blocks", undefined, html.div({ class: "record-links" }, recordLinks)),
      hasNameSearch && createNameMatchesCard(query),
      units && createCard(formatQuantity(units.total, "unit"), undefined, createTable([
        { title: "Stop", getCell: createUnitLink },
        { title: "Enrollment", getCell: ({ enrollment }) => createEnrollmentBadge(enrollment) },
        { title: "Public key", getCell: ({ key }) => createShortHash(key) },
      ], units.items, "No stop name or unit key matches. A key needs at least its first six digits."), createPagination(units, "/search", query)),
      createNameLoaderCard(),
      createVerificationCard(overview, "audit --ledger-only", "This replays the whole ledger, including every enrollment and revocation."),
    ],
  };
}
