// The live dashboard: polls the API of the node that serves it.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const TRANSFER_PAGE_SIZE = 15;
const COLLAPSED_EXAMPLE_COUNT = 3;
const STATE_FILTERS = { Unfinished: "queued,active,failed", Failed: "failed", Visible: "visible",
  "Refused or abandoned": "refused,abandoned", All: "" };

const state = { overview: null, updateTime: null, pageCursors: [], selectedId: null, expandedKinds: new Set() };

const heading = createElement("h1", {}, "obt");
const connectionStatus = createElement("span", { id: "connection" });
const nodeFilter = createElement("input", {
  type: "search", placeholder: "Filter by node or station", oninput: () => showTransferPage([]),
});
const stateFilter = createElement("select", { "aria-label": "State", onchange: () => showTransferPage([]) },
  Object.entries(STATE_FILTERS).map(([text, value]) => createElement("option", { value }, text)));
const [problemList, tiles, transferList, transferDetails] = Array.from({ length: 4 }, () => createElement("div"));
const nodeList = new PagedView(10, renderNodeTable);
const timeline = new Timeline("Passes (UTC; efficiency against planned capacity)",
  (time) => new Date(time).toISOString().slice(11, 19));
const dialog = createElement("dialog", { onclose: writeAddress },
  createElement("header", {}, createElement("h2", {}, "Transfer"),
    createElement("button", { onclick: () => dialog.close() }, "Close")),
  transferDetails);
const tokenSection = renderSection("login", "API token", [
  "Open the address that `obt dashboard` prints, or paste this node's token: ",
  createElement("input", { type: "password", "aria-label": "API token", oninput: (event) => saveToken(event.target.value) }),
]);
const content = createElement("main", { hidden: true },
  renderSection("problems", "Needs attention", problemList), tiles, timeline.element,
  renderSection("nodes", "Storage and backlog, fullest first", nodeList.element),
  renderSection("transfers", "Transfers, newest first", transferList, stateFilter));

function saveToken(token) {
  sessionStorage.token = token.trim();
  refreshPage();
}

const addressControls = { filter: nodeFilter, state: stateFilter, ...timeline.getControls() };

function readAddress() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has("token")) sessionStorage.token = parameters.get("token");
  for (const [name, control] of Object.entries(addressControls)) control.value = parameters.get(name) ?? control.value;
  if (parameters.has("transfer")) showTransfer(parameters.get("transfer"));
  writeAddress();
}

// The address omits the token, so that it can be shared.
function writeAddress() {
  const parameters = new URLSearchParams(Object.entries(addressControls).map(([name, { value }]) => [name, value]));
  if (dialog.open) parameters.set("transfer", state.selectedId);
  history.replaceState(null, "", `#${parameters}`);
}

async function fetchDocument(path, parameters = {}) {
  const token = (sessionStorage.token ?? "").replace(/[^!-~]/g, "?");  // fetch() throws on a non-ASCII header.
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  tokenSection.hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function selectNode(name) {
  nodeFilter.value = name;
  showTransferPage([]);
}

function showTransferPage(pageCursors) {
  state.pageCursors = pageCursors;
  refreshPage();
}

function showTransfer(id) {
  state.selectedId = id;
  transferDetails.replaceChildren();
  if (!dialog.open) dialog.showModal();
  refreshPage();
}

function renderProblem({ kind, severity, count, examples }) {
  const shownExamples = state.expandedKinds.has(kind) ? examples : examples.slice(0, COLLAPSED_EXAMPLE_COUNT);
  const lines = shownExamples.map(({ node, id, message, remedy }) => createElement("div", {},
    node && [renderLink(node, () => selectNode(node)), ": "], message, remedy && `. ${remedy}`,
    id && [" ", renderLink("Details", () => showTransfer(id))]));
  const remainder = `and ${formatCount(count - lines.length)} more`;
  const expandProblem = () => {
    state.expandedKinds.add(kind);
    refreshPage();
  };
  if (lines.length < count) lines.push(lines.length < examples.length ? renderLink(remainder, expandProblem) : remainder);
  return [renderBadge(severity === "critical" ? "bad" : "warning", kind.replaceAll("_", " ")), lines];
}

const getPinnedBytes = (node) => Math.max(0, node.used_bytes - node.evictable_bytes) || 0;
const getPinnedFraction = (node) => getPinnedBytes(node) / (node.capacity_bytes || 1);

function renderNodeTable(nodes) {
  return renderTable({
    Node: (node) => renderLink(node.name, () => selectNode(node.name)),
    Role: (node) => node.role,
    "Storage (light: evictable)": (node) =>
      renderRangeBar([[0, node.used_bytes ?? 0, 0.35], [0, getPinnedBytes(node)]], node.capacity_bytes),
    Used: (node) => formatBytes(node.used_bytes),
    Capacity: (node) => formatBytes(node.capacity_bytes),
    "Push backlog": (node) => formatBytes(node.push_backlog_bytes),
    "Pull backlog": (node) => formatBytes(node.pull_backlog_bytes),
    Plan: (node) => node.report_time && (node.has_current_plan ? "current" : renderBadge("warning", "differs")),
    "Last report": (node) => (node.report_time ? formatRelativeTime(node.report_time, state.overview.time) : "never"),
  }, nodes);
}

function showOverview(overview, filterText) {
  const matchesFilter = (name) => name.toLowerCase().includes(filterText);
  const backlogNodes = overview.nodes.filter((node) => overview.role !== "archive" || node.role === "orbital");
  const sumBacklog = (key) => formatBytes(backlogNodes.reduce((sum, node) => sum + (node[key] ?? 0), 0));
  document.title = heading.textContent = `obt · ${overview.node}`;
  problemList.replaceChildren(overview.problems.length > 0
    ? renderDescriptions(overview.problems.map(renderProblem))
    : renderText("good", "Nothing."));
  tiles.replaceChildren(renderTiles({
    Active: formatCount(overview.counts.active),
    Queued: formatCount(overview.counts.queued),
    Failed: formatCount(overview.counts.failed),
    Refused: formatCount(overview.counts.refused),
    Visible: formatCount(overview.counts.visible),
    "Push backlog": sumBacklog("push_backlog_bytes"),
    "Pull backlog": sumBacklog("pull_backlog_bytes"),
    "With one copy": formatBytes(overview.single_copy_bytes),
  }));
  timeline.showPasses(overview.passes.filter((pass) => matchesFilter(pass.node) || matchesFilter(pass.station)),
    Date.parse(overview.time));
  nodeList.showItems(overview.nodes.filter((node) => matchesFilter(node.name))
    .sort((left, right) => getPinnedFraction(right) - getPinnedFraction(left)));
}

function showTransfers(page, orbitalNodeName) {
  const cursors = state.pageCursors;
  transferList.replaceChildren(renderTransferTable(page, showTransfer),
    renderPager(`${orbitalNodeName || "All nodes"}, page ${cursors.length + 1}`,
      cursors.length > 0 && (() => showTransferPage(cursors.slice(0, -1))),
      page.truncated && (() => showTransferPage([...cursors, page.next_before]))));
}

// Redrawing replaces the focused button, so the focus moves to the button that takes its place.
function redrawWithFocus(redraw) {
  const focusedElement = document.activeElement;
  const section = focusedElement.closest("section, dialog");
  const listEqualButtons = () => [...(section?.querySelectorAll("button") ?? [])]
    .filter((button) => button.textContent === focusedElement.textContent);
  const index = listEqualButtons().indexOf(focusedElement);
  redraw();
  if (!focusedElement.isConnected) listEqualButtons()[index]?.focus({ preventScroll: true });
}

function showStaleness(className, cause) {
  const age = state.updateTime && ` The data is from ${formatRelativeTime(state.updateTime, new Date().toISOString())}.`;
  connectionStatus.replaceChildren(renderBadge(className, `Not updated: ${cause}.${age ?? ""}`));
}

let latestRefreshNumber = 0;

async function refreshPage() {
  const refreshNumber = ++latestRefreshNumber;
  writeAddress();
  const filterText = nodeFilter.value.trim().toLowerCase();
  const selectedNode = state.overview?.nodes.find((node) => node.name.toLowerCase() === filterText);
  const orbitalNodeName = selectedNode?.role === "orbital" ? selectedNode.name : "";
  try {
    const [overview, page, transfer] = await Promise.all([
      fetchDocument("overview", { node: selectedNode?.name ?? "" }),
      fetchDocument("status", {
        node: orbitalNodeName, state: stateFilter.value, limit: TRANSFER_PAGE_SIZE, before: state.pageCursors.at(-1) ?? "",
      }),
      dialog.open && fetchDocument(`transfers/${encodeURIComponent(state.selectedId)}`).catch((error) => error),
    ]);
    if (refreshNumber !== latestRefreshNumber) return;
    state.overview = overview;
    state.updateTime = new Date().toISOString();
    redrawWithFocus(() => {
      showOverview(overview, filterText);
      showTransfers(page, orbitalNodeName);
      if (transfer instanceof Error) transferDetails.replaceChildren(transfer.message);
      else if (transfer) transferDetails.replaceChildren(...renderTransferDetails(transfer, showTransfer));
    });
    content.hidden = false;
    connectionStatus.replaceChildren(renderText("muted", `${overview.role} node, as of ${overview.time.slice(0, 19)}Z`));
  } catch (error) {
    const isUnreachable = ["TypeError", "TimeoutError"].includes(error.name);
    showStaleness("bad", isUnreachable ? `${state.overview?.node ?? "the node"} does not answer` : error.message);
  }
}

async function refreshPeriodically() {
  // Redrawing would cancel a click or a text selection that is under way.
  if (state.overview && getSelection().toString()) showStaleness("warning", "text is selected");
  else if (!state.overview || !(document.hidden || document.querySelector(":active"))) await refreshPage();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

tokenSection.hidden = true;
document.body.append(createElement("header", {}, heading, connectionStatus, nodeFilter), tokenSection, content, dialog);
addEventListener("hashchange", readAddress);
addEventListener("change", writeAddress);
readAddress();
refreshPeriodically();
