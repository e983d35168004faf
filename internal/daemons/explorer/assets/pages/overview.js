// The start page: the live round, trends, depot health and the latest rounds.

import { allowIncomplete, fetchJson, fetchVersioned, getHistoryVersion } from "../api.js";
import { createCard, createDefinitions } from "../components/elements.js";
import { createDepotDiagram, createHealthSection, describeHealthyCount } from "../components/health.js";
import { createBlockLink, createIncompleteNote, createRoundLink, createSummaryTable } from "../components/ledger.js";
import { createRoundProgress } from "../components/progress.js";
import { createTrendsCard } from "../components/trends.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatDuration } from "../format.js";

const LATEST_ROUND_COUNT = 5;

function listOverrides(overview, roundEvents) {
  const pending = overview.pending_model && roundEvents?.events.findLast(({ kind }) => kind === "rollback" || kind === "replacement");
  return [
    overview.held && "Operators hold the released model: automatic releases and returns are suspended.",
    overview.pending_model && `When the next round opens, the depots ${pending?.description ?? "install a model that operators chose"}.`,
  ].filter(Boolean).map((text) => html.p({}, html.strong({}, text), " ", html.a({ href: "#/governance?filter=proposals" }, "Proposals")));
}

function createIntroduction({ released, ...overview }, roundEvents) {
  return html.div({ class: "introduction" },
    html.h1({}, overview.task ? `Bus stops train the task ${overview.task.name}.` : "Bus stops train one model.", " Anyone can check it."),
    html.p({}, "Each stop learns from its own sensors, and keeps its data. Independent depots record every contribution in this ledger."),
    createDefinitions("statistics", [
      ["Active units", formatCount(overview.active_unit_count)],
      ["Round period", formatDuration(overview.round_period_ms)],
      released && ["Released round", released.round > 0 ? createRoundLink(released.round) : "0 (initial model)"],
      ["Latest block", createBlockLink(overview.header.height)],
    ]),
    listOverrides(overview, roundEvents));
}

export async function loadPage({ query: { length }, overview }) {
  const fetchHistory = (path, parameters) => allowIncomplete(overview, fetchVersioned(getHistoryVersion(overview), path, parameters));
  const [series, rounds, depots, roundEvents] = await Promise.all([
    fetchHistory("series", { length }), fetchHistory("rounds"), fetchJson("depots"), overview.pending_model && fetchHistory(`rounds/${overview.round.number}/events`),
  ]);
  return {
    title: "Overview",
    content: [
      html.div({ class: "hero" }, createIntroduction(overview, roundEvents), html.section({ class: "card progress" }, createRoundProgress(overview))),
      createTrendsCard(series, length),
      createHealthSection(createCard("Depots", html.a({ href: "#/depots" }, describeHealthyCount(depots)), createDepotDiagram(depots))),
      createCard("Latest rounds", html.a({ href: "#/rounds" }, "All rounds"),
        rounds ? createSummaryTable(rounds.items.slice(0, LATEST_ROUND_COUNT)) : createIncompleteNote()),
      createVerificationCard(overview, "status", "This checks the signatures on the latest block, and shows the current round and the health of every depot."),
    ],
  };
}
