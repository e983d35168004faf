// The private stop names that staff load from "fedledger unit find --json". They stay in this tab.

const STORAGE_KEY = "stop-names";
const KEY_PATTERN = /^[0-9a-f]{64}$/;

// Each entry is [key, name on the ledger, private name].
let entries = [];
let namesByKeyOrPseudonym = new Map();

function setEntries(newEntries) {
  entries = newEntries;
  namesByKeyOrPseudonym = new Map(entries.flatMap(([key, ledgerName, name]) => [[key, name], [ledgerName, name]]));
}

const normalizeText = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

export const countStopNames = () => entries.length;

export const getStopName = ({ key, name }) => namesByKeyOrPseudonym.get(key) ?? namesByKeyOrPseudonym.get(name) ?? name;

/** Returns the loaded units whose private name or pseudonym contains text. */
export function findStops(text) {
  const pattern = normalizeText(text);
  return entries.filter(([, ...names]) => names.some((name) => normalizeText(name).includes(pattern))).map(([key, name]) => ({ key, name }));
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
