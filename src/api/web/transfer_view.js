// The dashboard's views of transfers. showTransfer(id) opens a transfer's details.

function computeProgress(transfer) {
  if (transfer.state === "visible") return 1;
  return transfer.payload_bytes ? transfer.custody_bytes / transfer.payload_bytes : 0;
}

// A file that was published keeps the state "visible" when it no longer exists.
function getShownState(transfer) {
  if (transfer.state !== "visible") return transfer.state;
  if (transfer.is_deleted) return "deleted";
  return transfer.reason_code === "lost_with_disk" ? "lost" : "visible";
}

function describeCompression(transfer) {
  const { payload_bytes: payloadBytes, compression_ratio: ratio, base_sequence: sequence } = transfer;
  const base = transfer.base_object ?? (sequence && `sequence ${sequence}`);
  return ratio > 1 && `${formatBytes(payloadBytes)} (ratio ${ratio.toFixed(2)}${base ? `, against ${base}` : ""})`;
}

function renderState(transfer) {
  const isAtRisk = ["infeasible", "late"].includes(transfer.deadline_status);
  return [renderBadge(getShownState(transfer)), isAtRisk && [" ", renderBadge("warning", transfer.deadline_status)]];
}

function renderTransferTable(page, showTransfer) {
  if (page.transfers.length === 0) return renderText("muted", "None.");
  return renderTable({
    Name: (transfer) => renderLink(transfer.name || transfer.id, () => showTransfer(transfer.id)),
    Node: (transfer) => transfer.node,
    Direction: (transfer) => transfer.direction,
    Stream: (transfer) => transfer.stream,
    Size: (transfer) => formatBytes(transfer.size_bytes),
    State: renderState,
    "Crossed the link": (transfer) => renderRangeBar([[0, computeProgress(transfer)]], 1),
    ETA: (transfer) => (transfer.eta || transfer.final_time ? formatRelativeTime(transfer.eta, page.time) : "unknown"),
    Reason: (transfer) => transfer.reason,
  }, page.transfers.toReversed(), (transfer) => transfer.id);
}

function renderRangeMap(transfer) {
  if (!transfer.custodians?.length) return [];
  return [createElement("h3", {}, `Ranges ${transfer.compression_ratio > 1 ? "of the compressed file " : ""}at each custodian`), renderTable({
    Custodian: (custodian) => custodian.node,
    Holds: (custodian) => formatBytes(custodian.bytes),
    [`0 to ${formatBytes(transfer.payload_bytes)}`]: (custodian) =>
      renderRangeBar(custodian.ranges, transfer.payload_bytes),
  }, transfer.custodians)];
}

function renderTransferDetails(transfer, showTransfer) {
  const describeTime = (time) => time && `${time} (${formatRelativeTime(time, transfer.time)})`;
  const { blocked_by: blocker, next_pass: nextPass } = transfer;
  return [renderDescriptions(Object.entries({
    Name: transfer.name,
    Id: transfer.id,
    Stream: `${transfer.stream} (${transfer.direction}, ${transfer.node})`,
    Size: formatBytes(transfer.size_bytes),
    Compressed: describeCompression(transfer),
    "SHA-256": transfer.sha256,
    State: renderState(transfer),
    Reason: transfer.reason,
    "Blocked by": blocker && renderLink(blocker, () => showTransfer(blocker)),
    "To unblock": transfer.abandon_command && ["Supply it again, or run: ", createElement("code", {}, transfer.abandon_command)],
    "Crossed the link": formatPercent(computeProgress(transfer)),
    Priority: transfer.priority,
    Deadline: describeTime(transfer.deadline),
    [nextPass?.start <= transfer.time ? "Current pass" : "Next pass"]:
      nextPass && `${nextPass.station} from ${describeTime(nextPass.start)}`,
    ETA: !transfer.final_time && (describeTime(transfer.eta) ?? "unknown"),
    "Last report": describeTime(transfer.report_time),
    Path: !transfer.is_deleted && transfer.path,
  })), ...renderRangeMap(transfer)];
}
