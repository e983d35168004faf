// Reads the public JSON of the store that serves the page.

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

export async function fetchJson(path, parameters = {}) {
  // The browser's cache would return the response of the previous poll. A proxy may still cache.
  const response = await fetch(`v1/explorer/${path}${formatQuery(parameters)}`, {
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response.json();
  if (response.headers.has("Fedledger-Error")) throw new ApiError(await response.json());
  throw new Error(`HTTP status ${response.status}`);
}
