// Elements that know nothing about the ledger.

import { formatQuery } from "../api.js";
import { html } from "../dom.js";
import { formatCount, formatQuantity } from "../format.js";

/** Returns untrusted text, isolated so that it cannot reorder or cover its surroundings. */
export const createName = (name) => html.bdi({}, name);

export const createHash = (hash) => html.code({ class: "hash" }, hash);

/** tone is "good", "warning", "bad" or "neutral". The label alone carries the meaning. */
export const createBadge = (tone, label) => html.span({ class: `badge ${tone}` }, label);

export const createNote = (...content) => html.p({ class: "note" }, content);

export function createPageHeader(category, title, ...details) {
  return html.header({ class: "page-header" }, html.p({ class: "category" }, category), html.h1({}, title), details);
}

/** Returns a section. controls, which may be undefined, stand beside the title. */
export function createCard(title, controls, ...content) {
  return html.section({ class: "card" }, html.header({}, html.h2({}, title), controls), content);
}

/** Returns a description list of [term, ...description] rows. False rows are omitted. */
export function createDefinitions(className, rows) {
  return html.dl({ class: className }, rows.filter(Boolean).map(([term, ...description]) =>
    html.div({}, html.dt({}, term), html.dd({}, description))));
}

/** Returns a table. Each column is { title, getCell(item), isNumeric }. getKey(item) identifies a row across refreshes. */
export function createTable(columns, items, emptyText, getKey) {
  if (items.length === 0) return createNote(emptyText);
  const getClass = (column) => (column.isNumeric ? "numeric" : "");
  const createCell = (column, content) =>
    html.td({ "data-title": column.title, class: `${getClass(column)} ${content === undefined ? "absent" : ""}` }, content ?? "–");
  return html.table({},
    html.thead({}, html.tr({}, columns.map((column) => html.th({ scope: "col", class: getClass(column) }, column.title)))),
    html.tbody({}, items.map((item) => html.tr({ "data-key": getKey?.(item) }, columns.map((column) => createCell(column, column.getCell(item)))))));
}

/** Returns links to the [label, href] options, of which the one at currentIndex is marked. */
export function createTabs(label, options, currentIndex) {
  return html.nav({ class: "tabs", "aria-label": label }, options.map(([text, href], index) =>
    html.a({ href, "aria-current": index === currentIndex ? "true" : undefined }, text)));
}

/** Returns a link with the look of a button. It is disabled if href is false. */
export function createButtonLink(text, href) {
  return html.a(href ? { class: "button", href, tabindex: 0 } : { class: "button", role: "link", "aria-disabled": "true", tabindex: -1 }, text);
}

function createPagedContent({ offset, limit, total, items }, content, [previousLabel, nextLabel], formatHref) {
  if (items.length === 0 && total > 0) {
    return createNote(`This address is past the end of the list, which has ${formatQuantity(total, "row")}. `,
      html.a({ href: formatHref(Math.floor((total - 1) / limit) * limit) }, "Show the last page"));
  }
  return [content, (offset > 0 || total > limit) && html.nav({ class: "pagination", "aria-label": "Pages" },
    createButtonLink(previousLabel, offset > 0 && formatHref(Math.max(0, offset - limit))),
    html.span({}, `${formatCount(offset + 1)}–${formatCount(offset + items.length)} of ${formatCount(total)}`),
    createButtonLink(nextLabel, offset + limit < total && formatHref(offset + limit)))];
}

/** Returns content, which shows page, and links to its neighbors at path with the other parameters of query. */
export function createPages(page, path, query, content) {
  return createPagedContent(page, content, ["Previous", "Next"], (offset) => `#${path}${formatQuery({ ...query, offset })}`);
}

/** Is createPages for a list that grows at its start. Its links count from the oldest row, so new rows do not move a page. */
export function createNewestFirstPages(page, path, content, query = {}) {
  return createPagedContent(page, content, ["Newer", "Older"], (offset) => `#${path}${formatQuery({ ...query, end: offset && page.total - offset })}`);
}
