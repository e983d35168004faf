// The list of finished rounds.

import { fetchJson } from "../api.js";
import { createCard, createPageHeader, createPagination } from "../components/elements.js";
import { createRoundLink, createSummaryTable } from "../components/ledger.js";
import { createVerificationCard } from "../components/verification.js";

export async function loadPage({ query, overview }) {
  const page = await fetchJson("rounds", { offset: query.offset });
  const selection = page.items.length > 0 ? ` --first-round ${page.items.at(-1).first_round} --last-round ${page.items[0].round}` : "";
  return {
    title: "Rounds",
    content: [
      createPageHeader("Ledger", "Rounds"),
      createCard("Finished rounds", overview.round.number > 0 && createRoundLink(overview.round.number, "Current round"),
        createSummaryTable(page.items), createPagination(page, "/rounds", query)),
      createVerificationCard(overview, `audit --ledger-only${selection}`,
        "This checks every block, signature, sample, cutoff and exclusion of these rounds."),
    ],
  };
}
