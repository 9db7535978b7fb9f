// Formatting and DOM construction. Values from the network only ever become text nodes.

/** @typedef {Node | string | false | null | undefined | ContentList} Content */
/** @typedef {Content[]} ContentList */
/** @typedef {[name: string, value: Content]} Field */
/** @typedef {"good" | "warning" | "bad" | "accent" | "violet" | "muted"} Tone */

/**
 * @param {Content} content
 * @returns {(Node | string)[]}
 */
function flattenContent(content) {
  if (Array.isArray(content)) return content.flatMap(flattenContent);
  return content ? [content] : [];
}

/**
 * @param {string} selector A tag name and classes, such as "span.badge.good".
 * @param {ContentList} children Falsy ones are left out.
 */
export function createElement(selector, ...children) {
  const [tag = "div", ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...flattenContent(children));
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @param {number | bigint} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US");
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} timestampMs */
export function formatTime(timestampMs) {
  return new Date(timestampMs).toLocaleString(undefined, { timeZoneName: "short" });
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement(`span.badge.${tone}`, text);
}

/**
 * Links to the search result of an address, operation id or txid.
 * @param {string} identifier
 */
export function createLink(identifier, isShort = true) {
  const text = isShort ? `${identifier.slice(0, 10)}…${identifier.slice(-6)}` : identifier;
  const link = createElement("a", createElement("code", text));
  return Object.assign(link, { href: `#${encodeURIComponent(identifier)}`, title: identifier });
}

/** @param {string[]} identifiers */
export function createLinks(identifiers) {
  return identifiers.map((identifier, index) => [index > 0 && ", ", createLink(identifier)]);
}

/**
 * @param {string} text
 * @param {string} identifier
 * @param {number | string} cursor
 */
export function createPageLink(text, identifier, cursor) {
  const href = `#${identifier}&cursor=${cursor}`;
  return createElement("p", Object.assign(createElement("a", text), { href }));
}

/**
 * Each cell carries its heading, which a narrow screen shows in place of the header row.
 * @param {string[]} headings
 * @param {ContentList[]} rows
 */
export function createTable(headings, rows) {
  /** @type {(content: Content, index: number) => HTMLElement} */
  const createCell = (content, index) => {
    const cell = createElement("td", content && createElement("span", content));
    cell.dataset.heading = headings[index];
    return cell;
  };
  const headingCells = headings.map((heading) => createElement("th", heading));
  const bodyRows = rows.map((cells) => createElement("tr", cells.map(createCell)));
  return createElement(
    "table",
    createElement("thead", createElement("tr", headingCells)),
    createElement("tbody", bodyRows),
  );
}

/**
 * @param {"fields" | "figures"} style
 * @param {Field[]} fields Those with a falsy value are left out.
 */
export function createDefinitions(style, fields) {
  const definitions = fields.map(
    ([name, value]) =>
      value && createElement("div", createElement("dt", name), createElement("dd", value)),
  );
  return createElement(`dl.${style}`, definitions);
}

/**
 * Replaces only the nodes that differ, so that a refresh keeps the selection, the focus and a click.
 * @param {ChildNode} current
 * @param {ChildNode} next
 */
function updateNode(current, next) {
  if (!current.cloneNode().isEqualNode(next.cloneNode())) return current.replaceWith(next);
  updateChildren(current, [...next.childNodes]);
}

/**
 * @param {Node} parent
 * @param {ChildNode[]} children
 */
function updateChildren(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (current) updateNode(current, child);
    else parent.appendChild(child);
  }
}

/**
 * @param {string} id
 * @param {Content} children
 */
export function replaceContent(id, children) {
  updateChildren(getElement(id), [createElement("div", children)]);
}
