// Builds and updates elements. A string child always becomes a text node; no module parses markup.

// An update keeps the old element and gives it the new handlers, so they must use event.currentTarget.
const handlerNames = new Set();

function fillElement(element, properties, children) {
  for (const [name, value] of Object.entries(properties)) {
    if (name.startsWith("on")) {
      handlerNames.add(name);
      element[name] = value;
    } else if (name === "style") {
      Object.assign(element.style, value); // The content security policy refuses the attribute.
    } else if (value !== undefined) {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat(Infinity).filter((child) => child !== undefined && child !== false));
  return element;
}

/** Element constructors by tag name: html.a({ href }, "text"). Undefined and false children are omitted. */
export const html = new Proxy({}, {
  get: (_, tagName) => (properties, ...children) => fillElement(document.createElement(tagName), properties, children),
});

export function createSvgElement(tagName, properties, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tagName), properties, children);
}

const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key}`;

function updateNode(node, replacement) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== replacement.data) node.data = replacement.data;
    return;
  }
  if ("preserve" in node.dataset) return;
  for (const name of new Set([...node.getAttributeNames(), ...replacement.getAttributeNames()])) {
    const value = replacement.getAttribute(name);
    if (value === node.getAttribute(name) || name === "open") continue;
    if (value === null) node.removeAttribute(name);
    else if (name === "style") node.style.cssText = replacement.style.cssText;
    else node.setAttribute(name, value);
  }
  for (const name of handlerNames) node[name] = replacement[name];
  updateChildren(node, [...replacement.childNodes]);
}

function updateChildren(parent, replacements) {
  const candidates = Map.groupBy(parent.childNodes, getIdentity);
  const matches = replacements.map((replacement) => candidates.get(getIdentity(replacement))?.shift());
  for (const unmatched of [...candidates.values()].flat()) unmatched.remove();
  replacements.forEach((replacement, index) => {
    const node = matches[index] ?? replacement;
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
    if (node !== replacement) updateNode(node, replacement);
  });
}

/**
 * Makes children the content of container. It modifies the existing nodes, so focus, text selection
 * and an open details element survive. Siblings match by tag name and data-key. An element with
 * data-preserve stays as it is.
 */
export function updateContent(container, ...children) {
  updateChildren(container, [...fillElement(new DocumentFragment(), {}, children).childNodes]);
}
