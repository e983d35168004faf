// Every proposal, release, return and rollback.

import { fetchVersioned, formatQuery, getHistoryVersion } from "../api.js";
import { createCard, createNewestFirstPages, createPageHeader, createTabs } from "../components/elements.js";
import { createEventTable } from "../components/events.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatQuantity } from "../format.js";

const FILTERS = [["All", undefined], ["Proposals", "proposals"], ["Releases and verdicts", "releases"], ["Rollbacks and returns", "rollbacks"]];

export async function loadPage({ query, overview }) {
  const page = await fetchVersioned(getHistoryVersion(overview), "events", { filter: query.filter, offset: query.offset, end: query.end });
  const tabs = createTabs("Filter of the decisions", FILTERS.map(([label, filter]) => [label, `#/governance${formatQuery({ filter })}`]),
    FILTERS.findIndex(([, filter]) => filter === (query.filter || undefined)));
  const emptyText = query.filter ? "No decision matches this filter." : "The ledger has no proposal or release yet.";
  return {
    title: "Governance",
    content: [
      createPageHeader("Ledger", "Governance", html.p({}, "Operators sign proposals. The stops' held-out scores decide whether a model is released.")),
      createCard(formatQuantity(page.total, "decision"), tabs,
        createNewestFirstPages(page, "/governance", createEventTable(page.items, emptyText), { filter: query.filter })),
      createVerificationCard(overview, "proposal list", "This verifies each proposal, and that none is missing. fedledger audit --ledger-only also recomputes the releases and returns."),
    ],
  };
}
