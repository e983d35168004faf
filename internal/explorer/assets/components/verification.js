// The command with which a reader verifies a page without trusting its store.

import { html } from "../dom.js";
import { createCard, createHash, createNote } from "./elements.js";

/**
 * Returns the card for `fedledger commandArguments`, which reads from all depots. The
 * arguments hold only numbers and hexadecimal keys, never a name.
 */
export function createVerificationCard(overview, commandArguments, description) {
  const words = `fedledger ${commandArguments} --genesis genesis.json`.split(" ");
  const command = html.code({ class: "command" }, words.map((word, index) => [index > 0 && " ", html.span({}, word)]));
  const copyCommand = async ({ target }) => {
    await navigator.clipboard.writeText(command.textContent);
    target.textContent = "Copied";
  };
  return createCard("Verify this page yourself", undefined,
    html.p({}, description),
    // A page served over plain HTTP has no clipboard access.
    html.div({ class: "terminal" }, command, isSecureContext && html.button({ type: "button", onclick: copyCommand }, "Copy")),
    createNote("The command trusts only ", html.a({ href: "v1/genesis", download: "genesis.json" }, "genesis.json"),
      ". Compare its fingerprint with the one that the operators published: ", createHash(overview.network_id)));
}
