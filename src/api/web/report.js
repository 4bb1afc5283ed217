// The report of one lab run, from the data embedded in the page.

const report = JSON.parse(document.getElementById("data").textContent);
const formatSeconds = (seconds) => (seconds == null ? "–" : `${seconds.toFixed(2)} s`);
const renderPagedTable = (columns, rows) => new PagedView(20, (page) => renderTable(columns, page)).showItems(rows);

function renderViolations() {
  if (report.violations.length === 0) return renderText("good", "None: every promise held.");
  return renderPagedTable({
    Promise: (violation) => renderBadge("bad", violation.promise),
    Time: (violation) => formatSeconds(violation.time_s),
    Row: (violation) => violation.row,
    Evidence: (violation) => violation.message,
  }, report.violations);
}

function renderEvents() {
  return renderPagedTable({
    Time: (event) => formatSeconds(event.time_s),
    Action: (event) => event.action,
    Node: (event) => event.target,
    Duration: (event) => formatSeconds(event.duration_s),
    Argument: (event) => event.argument,
  }, report.events);
}

function renderLatencies() {
  const createColumn = (key) => ([, percentiles]) => percentiles[key].toFixed(2);
  const unfinishedCount = report.transfers.pending + report.transfers.failed;
  return [
    renderTable({ "": ([label]) => label, p50: createColumn("p50"), p99: createColumn("p99"), Maximum: createColumn("max") }, [
      ["Push latency (s)", report.push_latency_s],
      ["Push latency of a first-in, first-out sender (s)", report.ideal_push_latency_s],
      ["Pull latency (s)", report.pull_latency_s],
      ["Pass start-up (ms)", report.startup_ms],
    ].filter(([, percentiles]) => percentiles.max > 0)),
    unfinishedCount > 0 && createElement("p", { class: "warning" },
      `Unfinished transfers: ${formatCount(unfinishedCount)}. The measured latencies cover the visible ones only.`),
    report.ideal_push_latency_s.max > 0 && createElement("p", { class: "muted" },
      "The first-in, first-out sender is a model. It uses all of each contact, but sends whole files in the order of " +
      "their submission, so a small file waits for every large one before it. obt shares the link between streams " +
      "and compresses, so its latency can be far lower."),
  ];
}

function renderResourceSection() {
  const roles = Object.keys(report.peak_rss_bytes);
  return roles.length > 0 && renderSection("resources", "Resources", renderTable({
    Role: (role) => role,
    "CPU s/GB": (role) => report.cpu_seconds_per_gb[role].toFixed(2),
    "Peak memory": (role) => formatBytes(report.peak_rss_bytes[role]),
  }, roles));
}

const isLate = (row) =>
  row.deadline_s != null && ["visible", "pending"].includes(row.state) && (row.visible_s ?? report.end_s) > row.deadline_s;

function renderRows() {
  return renderPagedTable({
    Row: (row) => row.row,
    Node: (row) => row.node,
    Direction: (row) => row.direction,
    Size: (row) => formatBytes(row.size_bytes),
    State: (row) => renderBadge(row.state),
    "Submitted at": (row) => formatSeconds(row.submit_s),
    "Visible at": (row) => formatSeconds(row.visible_s),
    Deadline: (row) => [formatSeconds(row.deadline_s), isLate(row) && [" ", renderBadge("warning", "late")]],
    "Path or reason": (row) => row.path ?? row.reason,
  }, report.rows.toSorted((left, right) => (left.state === "visible") - (right.state === "visible")));
}

const formatRunTime = (time) => `${time / 1000} s`;
const dialog = new DetailsDialog();
const showPass = (pass) => dialog.showDetails("Pass", renderPassDetails(pass, formatRunTime));

document.title = `obt lab · ${report.scenario}`;
document.body.append(createElement("main", {},
  createElement("header", {}, createElement("h1", {}, document.title),
    renderText("muted", `seed ${report.seed}, ${formatSeconds(report.end_s)}`)),
  renderSection("violations", "Violations", renderViolations()),
  renderTiles({
    "Downlink efficiency": formatPercent(report.downlink.efficiency, 1),
    "Uplink efficiency": formatPercent(report.uplink.efficiency, 1),
    Feedback: formatPercent(report.feedback_fraction, 2),
    Duplicates: formatPercent(report.duplicate_fraction, 2),
    Delivered: formatBytes(report.delivered_bytes),
    Visible: `${formatCount(report.transfers.visible)} of ${formatCount(report.transfers.submitted)}`,
  }),
  new Timeline("Passes (efficiency against actual capacity)", formatRunTime, showPass).showPasses(report.timeline),
  renderSection("events", "Injected faults and actions", renderEvents()),
  renderSection("latencies", "Latency", renderLatencies()),
  renderResourceSection(),
  renderSection("transfers", "Transfers", renderRows())), dialog.element);
