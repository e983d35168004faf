// Reads the public API of the store that serves the page.

const REQUEST_TIMEOUT_MS = 15_000;

/** A refusal by the store, with the code of the public API. */
export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** Returns "?name=value&..." for the parameters that have a value, or "". */
export function formatQuery(parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();
  return query && `?${query}`;
}

// The task is in the query of the page, so every link to a fragment keeps it.
export const PAGE_TASK = new URLSearchParams(location.search).get("task");

export const formatUrl = (path, parameters = {}) => `v1/explorer/${path}${formatQuery({ task: PAGE_TASK, ...parameters })}`;

/** Returns the address of the page at fragment for the task with name. */
export const formatTaskHref = (name, fragment = "/") => `./${formatQuery({ task: name !== "default" && name })}#${fragment}`;

export async function fetchResponse(url, timeout = REQUEST_TIMEOUT_MS) {
  // The browser's cache would return the response of the previous poll. A proxy may still cache.
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(timeout) });
  if (response.ok) return response;
  if (response.headers.has("Fedledger-Error")) throw new ApiError(await response.json());
  throw new Error(`HTTP status ${response.status}`);
}

export const fetchJson = async (path, timeout) => (await fetchResponse(formatUrl(path), timeout)).json();

const MAX_CACHED_RESPONSES = 16;
// A proxy may answer with a response that is this old.
const PROXY_LIFETIME_MS = 2000;
const cachedResponses = new Map();

/** Returns the JSON at path, and requests it again only when version, a part of the overview, has changed. */
export async function fetchVersioned(version, path, parameters) {
  const url = formatUrl(path, parameters);
  const [cached, requestTime] = [cachedResponses.get(url), performance.now()];
  const isSameVersion = cached !== undefined && cached.version === version;
  const changeTime = isSameVersion ? cached.changeTime : requestTime;
  const isFinal = requestTime - changeTime >= PROXY_LIFETIME_MS;
  if (isSameVersion && (cached.isFinal || !isFinal)) return cached.body;
  const body = await (await fetchResponse(url)).json();
  if (cachedResponses.size >= MAX_CACHED_RESPONSES) cachedResponses.clear();
  cachedResponses.set(url, { version, changeTime, isFinal, body });
  return body;
}

/** Returns the version of everything that changes only with a round or a proposal. */
export const getHistoryVersion = (overview) =>
  `${overview.round.number} ${overview.tasks?.map(({ round }) => round.number)} ${overview.governance} ${overview.incomplete}`;

/** Resolves to undefined if request needs older blocks that the store is still fetching. */
export function allowIncomplete(overview, request) {
  return request.catch((error) => {
    if (!overview.incomplete || error.code !== "not_yet_available") throw error;
  });
}
