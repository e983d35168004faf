// The verdict on the network's health, which stays in view on every page.

import { fetchJson } from "./api.js";
import { html, updateContent } from "./dom.js";

// The store waits up to 2 s for the other stores.
const VERDICT_TIMEOUT_MS = 6000;

const banner = document.getElementById("network-health");
let isPaused = false;

function showVerdict({ state, summary, remedy }) {
  banner.className = state;
  const formattedRemedy = remedy.split("`").map((part, index) => (index % 2 ? html.code({}, part) : part));
  updateContent(banner, html.strong({}, `${summary}.`), " ", formattedRemedy);
}

export async function refreshVerdict() {
  const verdict = await fetchJson("health", VERDICT_TIMEOUT_MS).catch(() => ({
    state: "disconnected", summary: "Unknown: the store of this page does not answer, so the page is out of date", remedy: "Open another depot, or run `fedledger status`.",
  }));
  if (!isPaused) showVerdict(verdict);
}

export function showPausedVerdict(isNowPaused) {
  isPaused = isNowPaused;
  if (isPaused) showVerdict({ state: "paused", summary: "Unknown: live updates are off", remedy: "The checkbox at the end of the page turns them on." });
}
