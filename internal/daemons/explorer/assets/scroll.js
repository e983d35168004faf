// Restores the scroll position of each history entry. The browser would do so before the content has loaded.

const positions = new Map();
// The identifier of the history entry whose content is shown, or undefined during a navigation.
let entryId;

history.scrollRestoration = "manual";

export function leaveHistoryEntry() {
  if (entryId !== undefined) positions.set(entryId, scrollY);
  entryId = undefined;
}

/** Scrolls to where the reader left the current entry, unless it is new. */
export function enterHistoryEntry() {
  entryId = history.state?.entryId ?? Math.random();
  const position = positions.get(entryId) ?? history.state?.position;
  if (position !== undefined) scrollTo(0, position);
  history.replaceState({ entryId, position }, "");
}

// Unlike positions, the state survives a reload.
addEventListener("scrollend", () => entryId !== undefined && entryId === history.state?.entryId && history.replaceState({ entryId, position: scrollY }, ""));
