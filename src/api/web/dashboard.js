// The live dashboard: polls the API of the node that serves it.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const MAXIMUM_INPUT_LENGTH = 1000;  // The node rejects a request whose headers are too long, whatever its token.
const STALE_AGE_MS = 3 * REFRESH_INTERVAL_MS;
const TRANSFER_PAGE_SIZE = 15;
const RISK_PAGE_SIZE = 8;
const LISTED_PASS_COUNT = 200;

// `selection` is what the dialog shows: { kind: "transfer" or "pass", id }.
const state = {
  overview: null, updateTime: null, failure: null, pageCursors: [], riskOffset: 0, selection: null, expandedKinds: new Set(),
  plannedPass: null,  // The dialog shows it until the pass has a record, and so an id.
};

const actions = {
  selectNode(name) {
    textFilter.value = name;
    showFirstPages();
  },
  showTransfer: (id) => selectDetails({ kind: "transfer", id }),
  showPass(pass) {
    dialog.showDetails("Pass", renderPassDetails(pass, formatDateTime));
    selectDetails(pass.id && { kind: "pass", id: pass.id }, pass.id ? null : pass);
  },
  expandKind(kind) {
    state.expandedKinds.add(kind);
    refreshPage();
  },
};

const formatDateTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");

const heading = createElement("h1", {}, "obt");
const connectionStatus = createElement("span", { id: "connection" });
const dialogStatus = createElement("div");
const textFilter = createElement("input", {
  type: "search", "aria-label": "Filter", placeholder: "Filter by node, stream or file", oninput: showFirstPages,
});
const stateFilter = renderSelect("State", {
  "queued,active,failed": "Unfinished", failed: "Failed", visible: "Visible", "refused,abandoned": "Refused or abandoned", "": "All",
}, () => showTransferPage([]));
const passOrder = renderSelect("Order", { lost: "Most lost capacity first", newest: "Newest first" }, showFirstPasses);
const passPeriod = renderSelect("Period", { "24h": "Last day", "1h": "Last hour", "7d": "Last week", "": "All" }, showFirstPasses);
const riskOrder = renderSelect("Worst", {
  risk: "Most work at risk first", age: "Oldest checkpoint first", bytes: "Most bytes with one copy first",
}, () => showRiskPage(0));
const [problemList, tiles, riskList, transferList, tokenNotice] = Array.from({ length: 5 }, () => createElement("div"));
const nodeList = new PagedView(10, (nodes) => renderNodeTable(nodes, state.overview.time, actions));
const passList = new PagedView(5, (passes) => renderPassTable(passes, formatDateTime, actions.showPass, {
  "Lost capacity": (pass) => formatBytes(pass.lost_bytes),
  "Packet loss": (pass) => formatDirections(pass, "loss", formatLoss),
  Idle: (pass) => formatDirections(pass, "idle_s", formatSpan),
}));
const timeline = new Timeline("Passes (UTC; payload against planned capacity)",
  (time) => formatDateTime(time).slice(11), actions.showPass);
const dialog = new DetailsDialog(handleDialogClose, dialogStatus);
const riskSection = renderSection("checkpoints", "At risk: newest checkpoints and bytes with one copy", riskList, riskOrder);
const tokenSection = renderSection("login", "API token", [
  "Open the address that `obt dashboard` prints, or paste this node's token: ",
  createElement("input", { type: "password", "aria-label": "API token", oninput: (event) => saveToken(event.target.value) }),
  tokenNotice,
]);
const content = createElement("main", { hidden: true },
  renderSection("problems", "Needs attention", problemList), tiles, riskSection, timeline.element,
  renderSection("pass-history", "Pass history", passList.element, passOrder, passPeriod),
  renderSection("nodes", "Nodes, fullest first", nodeList.element),
  renderSection("transfers", "Transfers, newest first", transferList, stateFilter));

function saveToken(token) {
  sessionStorage.token = token.trim();
  refreshPage();
}

const addressControls = {
  filter: textFilter, state: stateFilter, order: passOrder, period: passPeriod, worst: riskOrder,
  ...timeline.getControls(),
};

function readAddress() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has("token")) sessionStorage.token = parameters.get("token");
  for (const [name, control] of Object.entries(addressControls)) {
    control.value = parameters.get(name) ?? control.options?.[0].value ?? "";
    if (control.selectedIndex === -1) control.selectedIndex = 0;
  }
  const kind = ["transfer", "pass"].find((name) => parameters.get(name));
  resetPages();
  if (!kind) dialog.element.close();
  selectDetails(kind && { kind, id: parameters.get(kind) });
}

// The address omits the token, so that it can be shared.
function writeAddress() {
  const parameters = new URLSearchParams(Object.entries(addressControls)
    .filter(([, control]) => !control.hidden).map(([name, { value }]) => [name, value]));
  if (state.selection) parameters.set(state.selection.kind, state.selection.id);
  if (location.hash !== `#${parameters}`) history.replaceState(null, "", `#${parameters}`);
}

async function fetchDocument(path, parameters = {}) {
  // fetch() throws on a non-ASCII header.
  const token = (sessionStorage.token ?? "").slice(0, MAXIMUM_INPUT_LENGTH).replace(/[^!-~]/g, "?");
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

function showTransferPage(pageCursors) {
  state.pageCursors = pageCursors;
  writeAddress();
  refreshPage();
}

function showRiskPage(offset) {
  state.riskOffset = offset;
  refreshPage();
}

function resetPages() {
  Object.assign(state, { pageCursors: [], riskOffset: 0 });
  for (const view of [timeline, passList, nodeList]) view.resetPage();
}

function showFirstPages() {
  resetPages();
  showTransferPage([]);
}

function showFirstPasses() {
  passList.resetPage();
  refreshPage();
}

function selectDetails(selection, plannedPass = null) {
  Object.assign(state, { selection, plannedPass });
  writeAddress();
  refreshPage();
}

function followPlannedPass(passes) {
  const { node, station, planned } = state.plannedPass;
  const record = passes.find((pass) => pass.id && pass.node === node && pass.station === station && pass.planned?.[0] === planned[0]);
  if (record) selectDetails({ kind: "pass", id: record.id });
}

// The dialog also closes to reveal the token field, and then opens again.
function handleDialogClose() {
  if (!tokenSection.hidden || dialog.element.open) return;
  selectDetails(null);
  if (!content.contains(document.activeElement)) textFilter.focus({ preventScroll: true });
}

// Returns the dialog's title and content.
async function fetchDetails({ kind, id }) {
  const title = kind === "pass" ? "Pass" : "Transfer";
  try {
    return [title, kind === "pass"
      ? renderPassDetails((await fetchDocument("passes", { pass: id })).passes[0], formatDateTime)
      : renderTransferDetails(await fetchDocument(`transfers/${encodeURIComponent(id)}`), actions.showTransfer)];
  } catch (error) {
    return [title, error.message];
  }
}

// Returns a predicate for a name or a message. As in the API, a node's whole name selects no other node.
function createFilter(filterText, nodes) {
  const text = filterText.toLowerCase();
  const names = nodes.map((node) => node.name.toLowerCase());
  const longerNames = names.includes(text) ? names.filter((name) => name !== text && name.includes(text)) : [];
  return (subject) => longerNames.reduce((rest, name) => rest.replaceAll(name, ""), subject.toLowerCase()).includes(text);
}

function showOverview(overview, filterText) {
  const matchesFilter = createFilter(filterText, overview.nodes);
  const nodes = overview.nodes.filter((node) => matchesFilter(node.name));
  document.title = `obt · ${overview.node}`;
  updateChildren(heading, document.title);
  updateChildren(problemList, renderProblems(overview.problems, matchesFilter, state.expandedKinds, actions));
  updateChildren(tiles, renderFleetTiles(overview, nodes, filterText !== ""));
  timeline.showPasses(overview.passes, Date.parse(overview.time));
  riskSection.hidden = overview.role === "station";
  nodeList.showItems(sortNodes(nodes));
}

function showRisks(page) {
  const begin = state.riskOffset;
  const end = begin + page.rows.length;
  if (begin > 0 && page.rows.length === 0) return showRiskPage(0);  // The list has become shorter.
  updateChildren(riskList, createElement("div", {}, renderRiskTable(page, actions)),
    page.warning && createElement("p", { class: "warning" }, `Incomplete: ${page.warning}.`),
    page.row_count > RISK_PAGE_SIZE && renderPager(`${begin + 1} to ${end} of ${formatCount(page.row_count)}`,
      begin > 0 && (() => showRiskPage(begin - RISK_PAGE_SIZE)), end < page.row_count && (() => showRiskPage(end))));
}

function showTransfers(page) {
  const cursors = state.pageCursors;
  updateChildren(transferList, createElement("div", {}, renderTransferTable(page, actions.showTransfer)),
    renderPager(`Page ${cursors.length + 1}`,
      cursors.length > 0 && (() => showTransferPage(cursors.slice(0, -1))),
      page.truncated && (() => showTransferPage([...cursors, page.next_before]))));
}

function showConnectionStatus() {
  const { overview, updateTime, failure } = state;
  const isStale = tokenSection.hidden && (failure !== null || (updateTime !== null && Date.now() - updateTime > STALE_AGE_MS));
  const age = updateTime && formatRelativeTime(new Date(updateTime).toISOString(), new Date().toISOString());
  const renderWarning = () => isStale && createElement("div", { class: "banner" },
    `Not updated: ${failure ?? `${overview.node} has not answered yet`}.`, age && ` This data is from ${age}.`);
  content.classList.toggle("stale", isStale);
  updateChildren(dialogStatus, renderWarning());
  updateChildren(connectionStatus,
    renderWarning() || (overview && renderText("muted", `${overview.role} node, as of ${overview.time.slice(0, 19)}Z`)));
}

function showFailure(error) {
  state.failure = error.status ? error.message : `${state.overview?.node ?? "the node"} does not answer`;
  tokenSection.hidden = error.status !== 401;
  if (tokenSection.hidden) return;
  content.hidden = true;
  dialog.element.close();
  updateChildren(tokenNotice, sessionStorage.token &&
    renderText("bad", "The node rejects this token. It may be mistyped, revoked, or another node's."));
}

let latestRefreshNumber = 0;

async function refreshPage() {
  const refreshNumber = ++latestRefreshNumber;
  const search = textFilter.value.trim().slice(0, MAXIMUM_INPUT_LENGTH);
  const replies = await Promise.all([
    fetchDocument("overview", { search }),
    fetchDocument("risks", { search, order: riskOrder.value, limit: RISK_PAGE_SIZE, offset: state.riskOffset }),
    fetchDocument("passes", { search, order: passOrder.value, within: passPeriod.value, limit: LISTED_PASS_COUNT }),
    fetchDocument("status", { search, state: stateFilter.value, limit: TRANSFER_PAGE_SIZE, before: state.pageCursors.at(-1) ?? "" }),
    state.selection && fetchDetails(state.selection),
  ]).catch((error) => error);
  if (refreshNumber !== latestRefreshNumber) return;
  if (replies instanceof Error) {
    showFailure(replies);
  } else {
    const [overview, risks, { passes }, page, details] = replies;
    Object.assign(state, { overview, updateTime: Date.now(), failure: null });
    tokenSection.hidden = true;
    content.hidden = false;
    showOverview(overview, search);
    showRisks(risks);
    passList.showItems(passes);
    showTransfers(page);
    if (details) dialog.showDetails(...details);
    if (state.plannedPass) followPlannedPass(overview.passes);
  }
  showConnectionStatus();
}

async function refreshPeriodically() {
  try {
    if (!document.hidden) await refreshPage();
  } finally {
    setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
  }
}

tokenSection.hidden = true;
document.body.append(createElement("header", {}, heading, connectionStatus, textFilter), tokenSection, content, dialog.element);
addEventListener("hashchange", readAddress);
addEventListener("change", writeAddress);
addEventListener("visibilitychange", refreshPage);
readAddress();
setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
setInterval(showConnectionStatus, 1000);
