// The list of finished rounds.

import { fetchVersioned, getHistoryVersion } from "../api.js";
import { createCard, createNewestFirstPages, createPageHeader } from "../components/elements.js";
import { createRoundLink, createSummaryTable } from "../components/ledger.js";
import { createVerificationCard } from "../components/verification.js";

export async function loadPage({ query, overview }) {
  const page = await fetchVersioned(getHistoryVersion(overview), "rounds", { offset: query.offset, end: query.end });
  const selection = page.items.length > 0 ? ` --first-round ${page.items.at(-1).first_round} --last-round ${page.items[0].round}` : "";
  return {
    title: "Rounds",
    content: [
      createPageHeader("Ledger", "Rounds"),
      createCard("Finished rounds", overview.round.number > 0 && createRoundLink(overview.round.number, "Current round"),
        createNewestFirstPages(page, "/rounds", createSummaryTable(page.items))),
      createVerificationCard(overview, `audit --ledger-only${selection}`,
        "This checks every block, signature, sample, cutoff and exclusion of these rounds."),
    ],
  };
}
