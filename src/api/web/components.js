// Formatting and components that the dashboard and the lab report share. Data becomes text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "rect", "line", "path", "text", "title"]);
const HANDLER_NAMES = ["onclick", "onkeydown"];  // Of the elements that updateChildren() reuses.

const listChildren = (children) => children.flat(Infinity).filter((child) => child || child === 0);

function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (value !== false) element.setAttribute(name, value);
  }
  element.append(...listChildren(children));
  return element;
}

const getNodeKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

// Like replaceChildren(), but changes the existing nodes in place, so the focus and a text selection survive.
// A node is reused for one with the same tag and data-key attribute.
function updateChildren(parent, ...children) {
  const unusedNodes = Map.groupBy(parent.childNodes, getNodeKey);
  const nodes = listChildren(children).map((child) => {
    const model = child instanceof Node ? child : new Text(child);
    const node = unusedNodes.get(getNodeKey(model))?.shift();
    if (node) updateNode(node, model);
    return node ?? model;
  });
  for (const node of [...unusedNodes.values()].flat()) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

function updateNode(node, model) {
  if (node instanceof Text) {
    if (node.data !== model.data) node.data = model.data;
    return;
  }
  const focusedElement = document.activeElement;
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  for (const name of HANDLER_NAMES) node[name] = model[name];
  updateChildren(node, ...model.childNodes);
  // Moving a row removes the focus from it.
  if (focusedElement !== document.activeElement) focusedElement.focus({ preventScroll: true });
}

function formatBytes(sizeBytes) {
  if (sizeBytes == null) return "–";
  if (sizeBytes < 1000) return `${sizeBytes} B`;
  const exponent = Math.floor(Math.log10(sizeBytes / 0.99995) / 3);  // 999.95 rounds to the next unit.
  return `${(sizeBytes / 1000 ** exponent).toFixed(1)} ${" kMGTPE"[exponent]}B`;
}

function formatRelativeTime(time, now) {
  if (!time) return "–";
  const seconds = (Date.parse(time) - Date.parse(now)) / 1000;
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  const [unitSeconds, unit] = units.find(([size]) => Math.abs(seconds) >= 2 * size) ?? [1, "s"];
  const text = `${Math.round(Math.abs(seconds) / unitSeconds)} ${unit}`;
  return seconds > 0 ? `in ${text}` : `${text} ago`;
}

// A fraction below 1 never shows as 100%.
function formatPercent(fraction, digitCount = 0) {
  if (fraction == null) return "–";
  const maximumPercent = fraction < 1 ? 100 - 10 ** -digitCount : Infinity;
  return `${Math.min(100 * fraction, maximumPercent).toFixed(digitCount)}%`;
}

const formatCount = (count) => count.toLocaleString("en-US");
const renderText = (className, text) => createElement("span", { class: className }, text);
const renderBadge = (className, text = className) => renderText(`badge ${className}`, text);
const renderLink = (text, onclick) => createElement("button", { class: "link", onclick }, text);

function renderSelect(label, textsByValue, onchange) {
  return createElement("select", { "aria-label": label, onchange },
    Object.entries(textsByValue).map(([value, text]) => createElement("option", { value }, text)));
}

function renderSection(id, title, content, ...controls) {
  const header = createElement("header", {}, createElement("h2", {}, title), controls);
  return createElement("section", { id }, header, content);
}

function renderTiles(valuesByLabel) {
  const tiles = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("div", { class: "tile" }, renderText("muted", label), createElement("strong", {}, value)));
  return createElement("div", { class: "tiles" }, tiles);
}

// Omits the [term, description, optional key] entries whose description is empty.
function renderDescriptions(entries) {
  return createElement("dl", {}, entries.filter(([, description]) => description).map(([term, description, key = term]) =>
    [createElement("dt", { "data-key": key }, term), createElement("dd", { "data-key": key }, description)]));
}

// Draws [begin, end, opacity] ranges on a scale from 0 to totalBytes.
function renderRangeBar(ranges, totalBytes) {
  const toPercent = (bytes) => `${(100 * bytes) / (totalBytes || 1)}%`;
  return createElement("svg", { class: "bar" }, ranges.map(([begin, end, opacity = 1]) =>
    createElement("rect", { x: toPercent(begin), width: toPercent(end - begin), height: "100%", opacity })));
}

// `columns` maps each heading to a function from a row to its cell.
function renderTable(columns, rows, getKey = () => false) {
  const headings = Object.keys(columns);
  const renderRow = (tag, cells, key = false) => createElement("tr", { "data-key": key },
    cells.map((cell, index) => createElement(tag, { "data-column": headings[index] }, cell)));
  return createElement("table", {}, renderRow("th", headings),
    rows.map((row) => renderRow("td", Object.values(columns).map((renderCell) => renderCell(row)), getKey(row))));
}

// A button whose handler is false is disabled, but keeps the focus.
function renderPager(text, showPrevious, showNext) {
  return createElement("div", { class: "pager", "data-key": "pager" }, renderText("muted", text),
    createElement("button", { onclick: showPrevious, "aria-disabled": !showPrevious }, "Previous"),
    createElement("button", { onclick: showNext, "aria-disabled": !showNext }, "Next"));
}

class DetailsDialog {
  #title = createElement("h2");
  #content = createElement("div");

  constructor(onclose, notice) {
    const closeButton = createElement("button", { onclick: () => this.element.close() }, "Close");
    this.element = createElement("dialog", { onclose }, createElement("header", {}, this.#title, closeButton), notice, this.#content);
  }

  showDetails(title, content) {
    updateChildren(this.#title, title);
    updateChildren(this.#content, content);
    if (!this.element.open) this.element.showModal();
  }
}

// Shows one page of a list at a time, and stays on that page when the list is replaced.
class PagedView {
  element = createElement("div");
  #pageIndex = 0;
  #pageSize;
  #renderPage;

  constructor(pageSize, renderPage) {
    this.#pageSize = pageSize;
    this.#renderPage = renderPage;
  }

  // Takes effect at the next showItems().
  resetPage() {
    this.#pageIndex = 0;
  }

  showItems(items, pageIndex = this.#pageIndex) {
    const pageCount = Math.ceil(items.length / this.#pageSize);
    this.#pageIndex = Math.max(0, Math.min(pageIndex, pageCount - 1));
    const begin = this.#pageIndex * this.#pageSize;
    const end = Math.min(begin + this.#pageSize, items.length);
    updateChildren(this.element, end > 0 ? this.#renderPage(items.slice(begin, end)) : renderText("muted", "None."),
      pageCount > 1 && renderPager(`${begin + 1} to ${end} of ${formatCount(items.length)}`,
        begin > 0 && (() => this.showItems(items, this.#pageIndex - 1)),
        end < items.length && (() => this.showItems(items, this.#pageIndex + 1))));
    return this.element;
  }
}
