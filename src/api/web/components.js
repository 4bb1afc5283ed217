// Formatting and components that the dashboard and the lab report share. Data becomes text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "rect", "line", "text", "title"]);

function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (value !== false) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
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

function renderSection(id, title, content, ...controls) {
  const header = createElement("header", {}, createElement("h2", {}, title), controls);
  return createElement("section", { id }, header, content);
}

function renderTiles(valuesByLabel) {
  const tiles = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("div", { class: "tile" }, renderText("muted", label), createElement("strong", {}, value)));
  return createElement("div", { class: "tiles" }, tiles);
}

// Omits the [term, description] entries whose description is empty.
function renderDescriptions(entries) {
  return createElement("dl", {}, entries.map(([term, description]) =>
    description ? [createElement("dt", {}, term), createElement("dd", {}, description)] : []));
}

// Draws [begin, end, opacity] ranges on a scale from 0 to totalBytes.
function renderRangeBar(ranges, totalBytes) {
  const toPercent = (bytes) => `${(100 * bytes) / (totalBytes || 1)}%`;
  return createElement("svg", { class: "bar" }, ranges.map(([begin, end, opacity = 1]) =>
    createElement("rect", { x: toPercent(begin), width: toPercent(end - begin), height: "100%", opacity })));
}

// `columns` maps each heading to a function from a row to its cell.
function renderTable(columns, rows) {
  const headings = Object.keys(columns);
  const renderRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell, index) => createElement(tag, { "data-column": headings[index] }, cell)));
  return createElement("table", {}, renderRow("th", headings),
    rows.map((row) => renderRow("td", Object.values(columns).map((renderCell) => renderCell(row)))));
}

// A button whose handler is false is disabled.
function renderPager(text, showPrevious, showNext) {
  return createElement("div", { class: "pager" }, renderText("muted", text),
    createElement("button", { onclick: showPrevious, disabled: !showPrevious }, "Previous"),
    createElement("button", { onclick: showNext, disabled: !showNext }, "Next"));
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

  showItems(items, pageIndex = this.#pageIndex) {
    const pageCount = Math.ceil(items.length / this.#pageSize);
    this.#pageIndex = Math.max(0, Math.min(pageIndex, pageCount - 1));
    const begin = this.#pageIndex * this.#pageSize;
    const end = Math.min(begin + this.#pageSize, items.length);
    this.element.replaceChildren(end > 0 ? this.#renderPage(items.slice(begin, end)) : renderText("muted", "None."));
    if (pageCount > 1) {
      this.element.append(renderPager(`${begin + 1} to ${end} of ${formatCount(items.length)}`,
        begin > 0 && (() => this.showItems(items, this.#pageIndex - 1)),
        end < items.length && (() => this.showItems(items, this.#pageIndex + 1))));
    }
    return this.element;
  }
}
