// Builds elements. A string child always becomes a text node; no module parses markup.

const FOCUSABLE_SELECTOR = "a[href], button, summary, [tabindex]";

function fillElement(element, properties, children) {
  for (const [name, value] of Object.entries(properties)) {
    if (name.startsWith("on")) {
      element.addEventListener(name.slice(2), value);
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

/** Replaces the content of container, and keeps the keyboard focus at the same index. */
export function replaceContent(container, ...children) {
  const focusIndex = [...container.querySelectorAll(FOCUSABLE_SELECTOR)].indexOf(document.activeElement);
  container.replaceChildren(fillElement(new DocumentFragment(), {}, children));
  container.querySelectorAll(FOCUSABLE_SELECTOR)[focusIndex]?.focus({ preventScroll: true });
}

/** Calls replaceContent only if the content differs, so that a refresh keeps a text selection. */
export function updateContent(container, ...children) {
  const replacement = fillElement(container.cloneNode(false), {}, children);
  if (!replacement.isEqualNode(container)) replaceContent(container, ...replacement.childNodes);
}
