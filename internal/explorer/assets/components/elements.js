// Elements that know nothing about the ledger.

import { formatQuery } from "../api.js";
import { html } from "../dom.js";
import { formatCount } from "../format.js";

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

/** Returns a table. Each column is { title, getCell(item), isNumeric }. */
export function createTable(columns, items, emptyText) {
  if (items.length === 0) return createNote(emptyText);
  const getClass = (column) => (column.isNumeric ? "numeric" : "");
  const createCell = (column, content) =>
    html.td({ "data-title": column.title, class: `${getClass(column)} ${content === undefined ? "absent" : ""}` }, content ?? "–");
  return html.table({},
    html.thead({}, html.tr({}, columns.map((column) => html.th({ scope: "col", class: getClass(column) }, column.title)))),
    html.tbody({}, items.map((item) => html.tr({}, columns.map((column) => createCell(column, column.getCell(item)))))));
}

/** Returns links to the [label, href] options, of which the one at currentIndex is marked. */
export function createTabs(label, options, currentIndex) {
  return html.nav({ class: "tabs", "aria-label": label }, options.map(([text, href], index) =>
    html.a({ href, "aria-current": index === currentIndex ? "true" : undefined }, text)));
}

/** Returns a link with the look of a button. It is disabled if href is false. */
export function createButtonLink(text, href) {
  return html.a(href ? { class: "button", href } : { class: "button", role: "link", "aria-disabled": "true", tabindex: -1 }, text);
}

/** Returns the links to the neighbors of page, at path with the other parameters of query. */
export function createPagination({ offset, limit, total, items }, path, query) {
  if (offset === 0 && total <= limit) return undefined;
  const formatHref = (newOffset) => `#${path}${formatQuery({ ...query, offset: newOffset })}`;
  return html.nav({ class: "pagination", "aria-label": "Pages" },
    createButtonLink("Previous", offset > 0 && formatHref(Math.max(0, offset - limit))),
    items.length > 0 && html.span({}, `${formatCount(offset + 1)}–${formatCount(offset + items.length)} of ${formatCount(total)}`),
    createButtonLink("Next", offset + limit < total && formatHref(offset + limit)));
}
