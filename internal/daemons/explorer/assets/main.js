// Routes the URL fragment to a page and keeps it current.
//
// A page module exports loadPage({ id, query, overview }), which resolves to { title, content }. It
// is called again for each refresh.

import { ApiError, fetchJson, formatQuery } from "./api.js";
import { createPageHeader } from "./components/elements.js";
import { html, updateContent } from "./dom.js";
import * as blockPage from "./pages/block.js";
import * as depotsPage from "./pages/depots.js";
import * as eventsPage from "./pages/events.js";
import * as faultsPage from "./pages/faults.js";
import * as overviewPage from "./pages/overview.js";
import * as roundPage from "./pages/round.js";
import * as roundsPage from "./pages/rounds.js";
import * as searchPage from "./pages/search.js";
import * as tasksPage from "./pages/tasks.js";
import * as unitPage from "./pages/unit.js";
import { enterHistoryEntry, leaveHistoryEntry } from "./scroll.js";
import { refreshVerdict, showPausedVerdict } from "./verdict.js";

const REFRESH_INTERVAL_MS = 1000;

// The patterns admit only identifiers that are safe in a request path and in a shell command.
const ROUTES = [
  [/^\/$/, overviewPage],
  [/^\/rounds$/, roundsPage],
  [/^\/rounds\/0*(\d{1,15})$/, roundPage],
  [/^\/blocks\/0*(\d{1,15})$/, blockPage],
  [/^\/units\/([0-9a-f]{64})$/, unitPage],
  [/^\/tasks$/, tasksPage],
  [/^\/faults$/, faultsPage],
  [/^\/governance$/, eventsPage],
  [/^\/depots$/, depotsPage],
  [/^\/search$/, searchPage],
];
const NUMBER_PARAMETERS = ["offset", "end", "length", "before_round", "last_round", "min_missed"];

const main = document.querySelector("main");
const connectionNotice = document.getElementById("connection-notice");
const liveSwitch = document.getElementById("live-switch");

// The route of the URL, and the one that main shows. They differ during a navigation.
let currentRoute, shownRoute;
let isPointerDown = false;

/** Returns the path and query of the fragment. It drops each number that is not a positive integer. */
function parseRoute() {
  const [, path, queryText] = /^#?\/*([^?]*?)\/*(\?.*)?$/s.exec(location.hash);
  const parameters = [...new URLSearchParams(queryText)].filter(([name, value]) => !NUMBER_PARAMETERS.includes(name) || /^[1-9]\d{0,14}$/.test(value));
  return { path: `/${path.toLowerCase()}`, query: Object.fromEntries(parameters) };
}

async function loadRoute({ path, query }) {
  const overview = await fetchJson("overview");
  updateContent(document.getElementById("network-name"), overview.network_name);
  const tasksLink = document.getElementById("tasks-link");
  tasksLink.hidden = !overview.tasks;
  updateContent(tasksLink, `Task: ${overview.task?.name}`);
  try {
    const [pattern, module] = ROUTES.find(([candidate]) => candidate.test(path)) ?? [];
    if (!module) throw new ApiError({ code: "not_found", message: "The explorer has no page at this address." });
    return await module.loadPage({ id: pattern.exec(path)[1], query, overview });
  } catch (error) {
    const missingTitle = overview.incomplete ? "Not at this depot yet" : "Not on this depot's ledger yet";
    const title = { not_found: "Not found", invalid_value: "Invalid address", not_yet_available: missingTitle }[error.code];
    if (!title) throw error;
    return buildErrorPage(error, title);
  }
}

function buildErrorPage(error, title = "The page could not be loaded") {
  const retryButton = html.button({ type: "button", onclick: navigate }, "Try again");
  return { title, content: [createPageHeader("Error", title), html.p({ role: "alert" }, error.message), html.p({}, retryButton)] };
}

function showPage(route, page) {
  document.title = `${page.title} · Ledger explorer`;
  if (shownRoute?.path !== route.path) main.replaceChildren();
  updateContent(main, page.content);
  updateContent(connectionNotice);
  shownRoute = route;
}

async function navigate() {
  leaveHistoryEntry();
  const route = (currentRoute = parseRoute());
  main.ariaBusy = "true";
  const page = await loadRoute(route).catch(buildErrorPage);
  if (route !== currentRoute) return; // A later navigation owns the page.
  // A filter or an offset changes only the query. A filter stays where it is on the screen, and a new page shows its first row.
  const [isNewPath, control] = [shownRoute && shownRoute.path !== route.path, document.activeElement];
  const [controlTop, pagedCard] = [control.getBoundingClientRect().top, control.closest(".pagination")?.closest(".card")];
  showPage(route, page);
  if (isNewPath) {
    main.focus({ preventScroll: true });
    scrollTo(0, 0);
  } else if (pagedCard?.getBoundingClientRect().top < 0) {
    pagedCard.scrollIntoView();
  } else if (main.contains(control)) {
    scrollBy(0, control.getBoundingClientRect().top - controlTop);
  }
  enterHistoryEntry();
  for (const link of document.querySelectorAll(".site-header nav a")) {
    link.ariaCurrent = link.hash === `#${route.path}` ? "page" : null;
  }
  main.ariaBusy = "false";
}

async function refreshPage() {
  const route = shownRoute;
  try {
    const page = route === currentRoute && await loadRoute(route);
    // Content that moves between the press and the release of a button would lose the click.
    if (route === currentRoute && !isPointerDown) showPage(route, page);
  } catch (error) {
    updateContent(connectionNotice, `The store does not answer (${error.message}). This page may be out of date.`);
  }
}

async function repeatWhileLive(refresh) {
  if (liveSwitch.checked && !document.hidden) await refresh();
  setTimeout(repeatWhileLive, REFRESH_INTERVAL_MS, refresh);
}

document.getElementById("skip-link").addEventListener("click", () => main.focus());
document.getElementById("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `/search${formatQuery({ text: event.target.elements.text.value.trim() })}`;
});
for (const type of ["pointerdown", "pointermove", "pointerup", "pointercancel", "blur"]) {
  addEventListener(type, ({ buttons }) => (isPointerDown = buttons === 1));
}
liveSwitch.addEventListener("change", () => showPausedVerdict(!liveSwitch.checked));
addEventListener("hashchange", navigate);
repeatWhileLive(refreshVerdict);
await navigate();
setTimeout(repeatWhileLive, REFRESH_INTERVAL_MS, refreshPage);
