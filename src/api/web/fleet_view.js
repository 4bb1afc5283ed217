// The dashboard's views of problems and nodes. `actions` has selectNode(name), showTransfer(id) and expandKind(kind).

const COLLAPSED_EXAMPLE_COUNT = 5;

const renderKind = ({ kind, severity }) =>
  renderBadge(severity === "critical" ? "bad" : "warning", kind.replaceAll("_", " "));

// A remedy that ends with a command shows it as code, so that one click selects it.
function renderRemedy(remedy) {
  const [, text, command] = remedy.match(/^(.*: )(obt [^`]*[^.`])$/s) ?? [null, remedy];
  return [renderText("muted", text), command && createElement("code", {}, command)];
}

function renderProblemGroup(group, isExpanded, actions) {
  const examples = isExpanded ? group.examples : group.examples.slice(0, COLLAPSED_EXAMPLE_COUNT);
  const lines = examples.map(({ node, subject, id, message, remedy }) =>
    createElement("div", { class: "problem", "data-key": `${node}/${subject}/${id}` },
      createElement("div", {}, renderLink(node, () => actions.selectNode(node)), ": ", message,
        id && [" ", renderLink("Details", () => actions.showTransfer(id))]),
      remedy && createElement("div", {}, renderRemedy(remedy))));
  const remainder = `and ${formatCount(group.count - lines.length)} more`;
  if (lines.length < group.count) {
    lines.push(lines.length < group.examples.length ? renderLink(remainder, () => actions.expandKind(group.kind)) : remainder);
  }
  return [renderKind(group), lines, group.kind];
}

// The kinds of the problems that the filter hides stay visible.
function renderProblems(groups, matchesFilter, expandedKinds, actions) {
  if (groups.length === 0) return renderText("good", "Nothing.");
  const matchingGroups = groups.map((group) => {
    const examples = group.examples.filter(({ node, message }) => matchesFilter(node) || matchesFilter(message));
    return examples.length === group.examples.length ? group : { ...group, examples, count: examples.length };
  });
  const hiddenGroups = groups.filter((group, index) => group !== matchingGroups[index]);
  return [
    renderDescriptions(matchingGroups.filter(({ count }) => count > 0)
      .map((group) => renderProblemGroup(group, expandedKinds.has(group.kind), actions))),
    hiddenGroups.length > 0 && createElement("p", {}, "Outside the filter: ",
      hiddenGroups.map((group) => [renderKind(group), " "]), renderLink("Clear the filter", () => actions.selectNode(""))),
  ];
}

const getPinnedBytes = (node) => Math.max(0, node.used_bytes - node.evictable_bytes) || 0;
const getPinnedFraction = (node) => getPinnedBytes(node) / (node.capacity_bytes || 1);
const sumField = (nodes, key) => nodes.reduce((sum, node) => sum + (node[key] ?? 0), 0);
const NODE_STATE_CLASSES = { unreachable: "bad", draining: "warning", out_of_service: "muted" };

function sortNodes(nodes) {
  const needsAttention = (node) => ["unreachable", "draining"].includes(node.state);
  return nodes.toSorted((left, right) =>
    needsAttention(right) - needsAttention(left) || getPinnedFraction(right) - getPinnedFraction(left));
}

function formatSaving(nodes) {
  const fileBytes = sumField(nodes, "pushed_file_bytes");
  const savedBytes = Math.max(0, fileBytes - sumField(nodes, "pushed_payload_bytes"));
  return fileBytes > 0 ? `${formatBytes(savedBytes)} (${formatPercent(savedBytes / fileBytes)})` : "–";
}

function renderNodeName(node, actions) {
  const className = NODE_STATE_CLASSES[node.state];
  return [renderLink(node.name, () => actions.selectNode(node.name)),
    className && [" ", renderBadge(className, node.state.replaceAll("_", " "))]];
}

function renderNodeTable(nodes, now, actions) {
  return renderTable({
    Node: (node) => renderNodeName(node, actions),
    Role: (node) => node.role,
    "Storage (light: evictable)": (node) =>
      renderRangeBar([[0, node.used_bytes ?? 0, 0.35], [0, getPinnedBytes(node)]], node.capacity_bytes),
    Used: (node) => (node.report_time ? `${formatBytes(node.used_bytes)} of ${formatBytes(node.capacity_bytes)}` : "–"),
    Full: (node) => (node.full_time && node.full_time <= now ? "by now" : formatRelativeTime(node.full_time, now)),
    "Push backlog": (node) => formatBytes(node.push_backlog_bytes),
    "Pull backlog": (node) => formatBytes(node.pull_backlog_bytes),
    "Compression saved": (node) => formatSaving([node]),
    Version: (node) => node.version ?? "–",
    Key: (node) => node.key_id ?? "–",
    Plan: (node) => [node.plan_version ?? "–", node.has_current_plan === false && [" ", renderBadge("warning", "differs")]],
    "Last report": (node) => (node.report_time ? formatRelativeTime(node.report_time, now) : "never"),
  }, nodes, (node) => node.name);
}

function renderCheckpoint(row, isTokenRestricted, actions) {
  const { checkpoint } = row;
  if (checkpoint) return checkpoint.id ? renderLink(checkpoint.name, () => actions.showTransfer(checkpoint.id)) : checkpoint.name;
  if (row.lacks_checkpoint) return renderBadge("bad", row.group ? "no complete step" : "nothing on the ground");
  if (isTokenRestricted && !row.stream && !row.group) return "none, or hidden from this token";
  return row.is_checkpoint_known ? "none" : renderBadge("warning", "unknown");
}

function renderSingleCopyBytes({ single_copy_bytes: singleCopyBytes, unknown_bytes: unknownBytes }) {
  if (singleCopyBytes === null) return renderBadge("warning", "unknown");
  return [(singleCopyBytes > 0 || unknownBytes === 0) && formatBytes(singleCopyBytes),
    unknownBytes > 0 && [" ", renderBadge("warning", `${formatBytes(unknownBytes)} unknown`)]];
}

function renderRiskTable(page, actions) {
  if (page.rows.length === 0) return renderText("muted", "None.");
  return renderTable({
    Node: (row) => renderLink(row.node, () => actions.selectNode(row.node)),
    "Stream or group": (row) => (row.group ? [row.group, " ", renderBadge("muted", "group")] : row.stream ?? "–"),
    "Newest on the ground": (row) => renderCheckpoint(row, page.is_token_restricted, actions),
    Size: (row) => formatBytes(row.checkpoint?.size_bytes),
    Pushed: (row) => formatRelativeTime(row.checkpoint?.submit_time, page.time),
    "Pending pushes": (row) => (row.pending_count === null ? "unknown" : formatCount(row.pending_count)),
    "With one copy": renderSingleCopyBytes,
    "Last report": (row) => (row.report_time ? formatRelativeTime(row.report_time, page.time) : "unknown"),
  }, page.rows, (row) => `${row.node}/${row.stream}/${row.group}`);
}

// The counts of transfers cover all nodes, so a filter hides them.
function renderFleetTiles(overview, nodes, isFiltered) {
  const orbitalNodes = nodes.filter((node) => node.role === "orbital");
  const backlogNodes = orbitalNodes.length > 0 ? orbitalNodes : nodes;
  return nodes.length > 0 && renderTiles({
    ...(!isFiltered && {
      Active: formatCount(overview.counts.active),
      Queued: formatCount(overview.counts.queued),
      Failed: formatCount(overview.counts.failed),
      Refused: formatCount(overview.counts.refused),
      Visible: formatCount(overview.counts.visible - overview.deleted_count),
      "With one copy": formatBytes(overview.single_copy_bytes),
    }),
    "Push backlog": formatBytes(sumField(backlogNodes, "push_backlog_bytes")),
    "Pull backlog": formatBytes(sumField(backlogNodes, "pull_backlog_bytes")),
    ...(orbitalNodes.length > 0 && { "Compression saved": formatSaving(orbitalNodes) }),
  });
}
