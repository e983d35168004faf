// Every proposal, release, return and rollback.

import { fetchVersioned, getHistoryVersion } from "../api.js";
import { createCard, createNewestFirstPages, createPageHeader } from "../components/elements.js";
import { createEventTable } from "../components/events.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatQuantity } from "../format.js";

export async function loadPage({ query, overview }) {
  const page = await fetchVersioned(getHistoryVersion(overview), "events", { offset: query.offset, end: query.end });
  return {
    title: "Governance",
    content: [
      createPageHeader("Ledger", "Governance", html.p({}, "Operators sign proposals. The stops' held-out scores decide whether a model is released.")),
      createCard(formatQuantity(page.total, "decision"), undefined,
        createNewestFirstPages(page, "/governance", createEventTable(page.items, "The ledger has no proposal or release yet."))),
      createVerificationCard(overview, "proposal list", "This verifies each proposal, and that none is missing. fedledger audit --ledger-only also recomputes the releases and returns."),
    ],
  };
}
