// Routes the URL fragment to a page and refreshes it.
//
// A page module exports loadPage({ id, query, overview }), which resolves to
// { title, content, refresh }. The optional refresh(overview) updates the content in place.

import { ApiError, fetchJson, formatQuery } from "./api.js";
import { createPageHeader } from "./components/elements.js";
import { html, replaceContent, updateContent } from "./dom.js";
import * as blockPage from "./pages/block.js";
import * as depotsPage from "./pages/depots.js";
import * as overviewPage from "./pages/overview.js";
import * as roundPage from "./pages/round.js";
import * as roundsPage from "./pages/rounds.js";
import * as searchPage from "./pages/search.js";
import * as unitPage from "./pages/unit.js";

const REFRESH_INTERVAL_MS = 1000;

// The patterns admit only identifiers that are safe in a request path and in a shell command.
const ROUTES = [
  [/^\/?$/, overviewPage],
  [/^\/rounds$/, roundsPage],
  [/^\/rounds\/(\d{1,15})$/, roundPage],
  [/^\/blocks\/(\d{1,15})$/, blockPage],
  [/^\/units\/([0-9a-f]{64})$/, unitPage],
  [/^\/depots$/, depotsPage],
  [/^\/search$/, searchPage],
];

const main = document.querySelector("main");
const connectionNotice = document.getElementById("connection-notice");
const liveSwitch = document.getElementById("live-switch");

// The page in main, with its path. It is undefined during a navigation.
let currentPage;

async function loadRoute(path, query) {
  const overview = await fetchJson("overview");
  updateContent(document.getElementById("network-name"), overview.network_name);
  for (const [pattern, module] of ROUTES) {
    const match = pattern.exec(path);
    if (match) return module.loadPage({ id: match[1], query, overview });
  }
  throw new ApiError({ code: "not_found", message: "The explorer has no page at this address." });
}

function buildErrorPage(error) {
  const title = { not_found: "Not found", not_yet_available: "Not on the ledger yet" }[error.code] ?? "The page could not be loaded";
  const retryButton = html.button({ type: "button", onclick: navigate }, "Try again");
  return { title, content: [createPageHeader("Error", title), html.p({ role: "alert" }, error.message), html.p({}, retryButton)] };
}

async function navigate() {
  const [fragment, previousPage] = [location.hash, currentPage];
  const [, path, queryText] = /^#?([^?]*)(.*)$/s.exec(fragment);
  currentPage = undefined;
  main.ariaBusy = "true";
  const page = await loadRoute(path, Object.fromEntries(new URLSearchParams(queryText))).catch(buildErrorPage);
  if (fragment !== location.hash) return; // A later navigation owns the page.
  currentPage = { ...page, path };
  document.title = `${page.title} · Ledger explorer`;
  // A filter or an offset changes only the query, and keeps the focus and the scroll position.
  replaceContent(main, page.content);
  if (previousPage && previousPage.path !== path) {
    main.focus({ preventScroll: true });
    scrollTo(0, 0);
  }
  for (const link of document.querySelectorAll(".site-header nav a")) {
    link.ariaCurrent = link.hash === `#${path || "/"}` ? "page" : null;
  }
  updateContent(connectionNotice);
  main.ariaBusy = "false";
}

async function refreshPage() {
  const page = currentPage;
  if (page?.refresh && liveSwitch.checked && !document.hidden) {
    try {
      await page.refresh(await fetchJson("overview"));
      updateContent(connectionNotice);
    } catch (error) {
      updateContent(connectionNotice, `The store does not answer (${error.message}). This page may be out of date.`);
    }
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

document.getElementById("skip-link").addEventListener("click", () => main.focus());
document.getElementById("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `/search${formatQuery({ text: event.target.elements.text.value.trim() })}`;
});
addEventListener("hashchange", navigate);
await navigate();
setTimeout(refreshPage, REFRESH_INTERVAL_MS);
