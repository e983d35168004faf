// The command with which a reader verifies a page without trusting its store.

import { html } from "../dom.js";
import { createCard, createHash, createNote } from "./elements.js";

async function copyCommand({ currentTarget: button }) {
  const [command, status] = [button.previousElementSibling, button.nextElementSibling];
  getSelection().selectAllChildren(command);
  // A page served over plain HTTP has no navigator.clipboard.
  const isCopied = await navigator.clipboard?.writeText(command.textContent).then(() => true, () => false) ?? document.execCommand("copy");
  status.textContent = isCopied ? "Copied" : "The browser refused to copy. The command is selected, so copy it by hand.";
}

/**
 * Returns the card for `fedledger commandArguments`, which reads from all depots. The
 * arguments hold only numbers, hexadecimal keys and the name of a task, which needs no quoting.
 */
export function createVerificationCard(overview, commandArguments, description) {
  const task = overview.task?.name ?? "default";
  const taskOption = task !== "default" && /^(audit|round|model|unit explain)\b/.test(commandArguments) ? ` --task ${task}` : "";
  const words = `fedledger ${commandArguments}${taskOption} --genesis genesis.json`.split(" ");
  const command = html.code({ class: "command" }, words.map((word, index) => [index > 0 && " ", html.span({}, word)]));
  return createCard("Verify this page yourself", undefined,
    html.p({}, description),
    html.div({ class: "terminal", "data-key": commandArguments, "data-preserve": "" },
      command, html.button({ type: "button", onclick: copyCommand }, "Copy"), html.span({ role: "status" })),
    createNote("The command trusts only ", html.a({ href: "v1/genesis", download: "genesis.json" }, "genesis.json"),
      ". Compare its fingerprint with the one that the operators published: ", createHash(overview.network_id)));
}
