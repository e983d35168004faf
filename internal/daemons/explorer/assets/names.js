// The private stop names that staff load from "fedledger unit find --json". They stay in this tab.

const STORAGE_KEY = "stop-names";
const KEY_PATTERN = /^[0-9a-f]{64}$/;

// Each entry is [key, name on the ledger, private name].
let entries = [];
let namesByKeyOrPseudonym = new Map();

// The loaded units in natural name order.
let searchIndex = [];

const LETTER_REPLACEMENTS = { ß: "ss", æ: "ae", œ: "oe", ø: "o", ł: "l", đ: "d", ı: "i", ς: "σ" };
const collator = new Intl.Collator("en", { numeric: true });

/** Does for private names what the store's normalizeName does for public ones. */
function normalizeText(text) {
  return text.normalize("NFKD").replace(/[\p{M}'’‘`ʼ]/gu, "").toLowerCase().replace(/[^\p{L}\p{N}]+/gu, " ").trim()
    .replace(/[^ -~]/gu, (letter) => LETTER_REPLACEMENTS[letter] ?? letter);
}

function setEntries(newEntries) {
  entries = newEntries;
  namesByKeyOrPseudonym = new Map(entries.flatMap(([key, ledgerName, name]) => [[key, name], [ledgerName, name]]));
  searchIndex = entries.map(([key, name, privateName]) => ({ key, name, texts: [privateName, name].map(normalizeText) }))
    .sort((a, b) => collator.compare(a.texts[0], b.texts[0]));
}

export const countStopNames = () => entries.length;

export const getStopName = ({ key, name }) => namesByKeyOrPseudonym.get(key) ?? namesByKeyOrPseudonym.get(name) ?? name;

/** Returns the loaded units whose private name or pseudonym contains each word of text. */
export function findStops(text) {
  const words = (normalizeText(text) || text).split(" ");
  return searchIndex.filter(({ texts }) => texts.some((name) => words.every((word) => name.includes(word))));
}

/** Returns name as a CSV cell that a spreadsheet keeps as text, like the store's protectCell. */
const formatCell = (name) => `"${name.replace(/;([\s"]*[=+\-@])/g, ";'$1").replace(/^\P{L}/u, "'$&").replaceAll('"', '""')}"`;

/** Replaces the second cell of each row of csvText with the private name of that pseudonym, or of the key in the first. */
export function insertStopNames(csvText) {
  return csvText.replace(/(?<=\n)([0-9a-f]{64}),("(?:[^"]|"")*"|[^,]*)/g,
    (cells, key, name) => {
      const privateName = getStopName({ key, name });
      return privateName === name ? cells : `${key},${formatCell(privateName)}`;
    });
}

/** Throws if file is not a list of units. */
export async function loadStopNames(file) {
  const loaded = JSON.parse(await file.text()).map((unit) => [unit.key, unit.ledger_name, unit.name]);
  if (!loaded.every((entry) => entry.every((field) => typeof field === "string") && KEY_PATTERN.test(entry[0]))) {
    throw new Error("a unit lacks key, ledger_name or name");
  }
  setEntries(loaded);
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(entries));
  } catch {
    // A list above the browser's quota lasts until the page is reloaded.
  }
}

try {
  setEntries(JSON.parse(sessionStorage.getItem(STORAGE_KEY)) ?? []);
} catch {
  // The browser refuses storage.
}
