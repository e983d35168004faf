// One block: its header and entries.

import { fetchVersioned } from "../api.js";
import {
  createButtonLink, createCard, createDefinitions, createHash, createName, createNote, createPageHeader, createPages, createTable,
} from "../components/elements.js";
import { VALIDATOR_NOTE, createSignerList } from "../components/events.js";
import { createRoundLink, createShortHash, createUnitLink } from "../components/ledger.js";
import { createVerificationCard } from "../components/verification.js";
import { html } from "../dom.js";
import { formatCount, formatLedgerTime } from "../format.js";

function describeProposal(proposal, { action, description }) {
  return html.details({}, html.summary({}, html.code({}, action), ": ", createName(description)), html.pre({ tabindex: 0 }, JSON.stringify(proposal, undefined, 2)));
}

function describeEntry({ update, model, evaluation, proposal, record }) {
  if (update) return { kind: "Update", subject: createUnitLink({ key: update.unit, name: update.name }), hash: update.blob };
  if (model) return { kind: "Model", subject: createRoundLink(model.round, `Round ${formatCount(model.round)}`), hash: model.model.model };
  if (evaluation) {
    const { task, candidate, approved, key } = evaluation;
    const subject = `Key ${key.slice(0, 8)} ${approved ? "approves" : "rejects"} round ${formatCount(candidate.round)} of task ${task}`;
    return { kind: "Evaluation", subject, hash: candidate.model.model };
  }
  return { kind: "Proposal", subject: describeProposal(proposal, record), hash: record.hash, signers: record.signers };
}

function createHeaderCard({ hash, header, round, signers, time_offset_ms: timeOffset }, listDepots) {
  const isGenesis = header.height === 0;
  return createCard("Header", undefined, createDefinitions("fields", [
    ["Hash", createHash(hash)],
    !isGenesis && ["Time", formatLedgerTime(header.time_ms, timeOffset)],
    !isGenesis && ["Round", createRoundLink(round.number), round.open_height === header.height && ", opened by this block"],
    !isGenesis && ["Proposed by", listDepots([header.proposer])],
    !isGenesis && ["Signed by", listDepots(signers)],
    [isGenesis ? "Network ID" : "Parent", createHash(header.parent)],
    ["Entries root", createHash(header.entries_root)],
    ["State", createHash(header.state)],
    ["Validator epoch", formatCount(header.epoch)],
  ]), !isGenesis && createNote(VALIDATOR_NOTE));
}

export async function loadPage({ id, query, overview }) {
  const block = await fetchVersioned(overview.governance, `blocks/${id}`, { offset: query.offset });
  const { height } = block.header;
  const listDepots = (indexes) => indexes.map((depotIndex, index) => [index > 0 && ", ", createName(block.depot_names[depotIndex])]);
  const entries = block.entries.items.map((entry) => ({ ...describeEntry(entry), attesters: entry.attesters }));
  return {
    title: `Block ${height}`,
    content: [
      createPageHeader(height === 0 ? "Genesis block" : "Ledger block", `Block ${formatCount(height)}`,
        html.nav({ class: "neighbors", "aria-label": "Neighboring blocks" },
          createButtonLink("Previous", height > 0 && `#/blocks/${height - 1}`),
          createButtonLink("Next", height < overview.header.height && `#/blocks/${height + 1}`))),
      createHeaderCard(block, listDepots),
      createCard(`Entries (${formatCount(block.entries.total)})`, undefined, createPages(block.entries, `/blocks/${height}`, query, createTable([
        { title: "Subject", getCell: ({ subject }) => subject },
        { title: "Kind", getCell: ({ kind }) => kind },
        { title: "Content hash", getCell: ({ hash }) => hash && createShortHash(hash) },
        { title: "Signed by", getCell: ({ attesters, signers }) => (signers ? createSignerList(signers) : listDepots(attesters)) },
      ], entries, "No entries."))),
      createVerificationCard(overview, `block ${height}`, "This checks that a quorum of validators signed the block and that the signed log includes it, and prints its hash and entries."),
    ],
  };
}
