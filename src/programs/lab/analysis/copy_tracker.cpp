#include "programs/lab/analysis/copy_tracker.h"

namespace obt {
namespace {

void record_offer(PayloadCopy& copy, const IntervalSet& ranges, Duration time) {
  copy.offered |= ranges;
  copy.first_offer_time = std::min(copy.first_offer_time, time);
}

void add_ranges(PayloadCopy& copy, const IntervalSet& ranges, Duration time) {
  if ((ranges - copy.held).empty()) return;
  copy.ever_stored |= ranges;
  copy.held |= ranges;
  copy.discarded -= ranges;
  copy.change_time = time;
}

void remove_ranges(PayloadCopy& copy, const IntervalSet& ranges, Duration time) {
  copy.held -= ranges;
  copy.change_time = time;
}

}  // namespace

void CopyTracker::advance_to(Duration time) {
  while (event_index_ < run_.trace.size() && run_.trace[event_index_]->time <= time)
    apply_event(*run_.trace[event_index_++]);
  apply_faults_until(time);
}

const TransferCopies* CopyTracker::advance_to(const ObservedTraceEvent& observed) {
  while (run_.trace.at(event_index_) != &observed) apply_event(*run_.trace[event_index_++]);
  apply_faults_until(observed.time);
  TransferCopies* transfer = ensure_copies(observed.event.id);
  if (transfer == nullptr) return nullptr;
  for (const NodeId node : {observed.node, observed.event.peer}) {
    if (node != kNoNode) transfer->copies.try_emplace(node);
  }
  return transfer;
}

const TransferCopies* CopyTracker::find_copies(const TransferId& id) { return ensure_copies(id); }

IntervalSet CopyTracker::get_recoverable_ranges(NodeId node, const PayloadCopy& copy, Duration time) const {
  const bool has_restarted =
      run_.faults.find_fault(node, {FaultType::kCrash, FaultType::kDiskLoss}, {copy.first_offer_time, time});
  return has_restarted ? copy.offered : IntervalSet();
}

TransferCopies* CopyTracker::ensure_copies(const TransferId& id) {
  const std::optional<std::size_t> row_index = run_.find_row_index(id);
  if (!row_index) return nullptr;
  const auto [entry, is_new] = transfers_.try_emplace(id, TransferCopies{*row_index});
  const ScenarioTransfer& row = run_.scenario.transfers[*row_index];
  if (is_new && row.direction == Direction::kPush) {
    const IntervalSet payload = Range{0, run_.get_payload_bytes(id)};
    entry->second.copies[row.node] = {payload, row.time, payload, payload,
                                      run_.observation.transfers[*row_index].reply_time};
    entry->second.copies[row.node].manifest_time = row.time;
  }
  return &entry->second;
}

void CopyTracker::apply_faults_until(Duration time) {
  const std::vector<ObservedFault>& faults = run_.faults.get_faults();
  for (; fault_index_ < faults.size() && faults[fault_index_].start <= time; ++fault_index_) {
    const ObservedFault& fault = faults[fault_index_];
    for (auto& [id, transfer] : transfers_) {
      const bool is_hit = fault.type == FaultType::kDiskLoss || fault.type == FaultType::kDecommission ||
                          fault.destroys_machine() ||
                          (fault.type == FaultType::kCorruption && fault.transfer_id == id);
      if (!transfer.copies.contains(fault.node)) continue;
      if (is_hit) apply_fault(fault, transfer.copies[fault.node]);
      // A crash destroys a manifest that is not committed.
      if (is_hit || fault.type == FaultType::kCrash) update_fatal_fault(id, transfer, fault.start);
    }
  }
}

void CopyTracker::apply_fault(const ObservedFault& fault, PayloadCopy& copy) const {
  copy.fault = &fault;
  copy.removed_from_store.add_range(fault.removed_range);
  if (fault.type != FaultType::kDiskLoss && !fault.destroys_machine()) return;
  // A rollback can also bring back ranges that were evicted since its snapshot.
  const IntervalSet lost = fault.snapshot_time > copy.first_offer_time ? copy.ever_stored : copy.held;
  copy.lost_with_disk |= lost;
  for (auto& [node, report] : copy.loss_reports) report.ranges -= lost;
  if (fault.snapshot_time <= copy.change_time) remove_ranges(copy, copy.ever_stored, fault.start);
}

void CopyTracker::apply_event(const ObservedTraceEvent& observed) {
  const auto& [time, node, event] = observed;
  apply_faults_until(time);
  TransferCopies* transfer = ensure_copies(event.id);
  if (transfer == nullptr) return;
  PayloadCopy& copy = transfer->copies[node];
  switch (event.type) {
    case TraceEventType::kSent:
    case TraceEventType::kSentBlind:
    case TraceEventType::kSentRepair:
      return record_offer(transfer->copies[event.peer], event.ranges, time);
    case TraceEventType::kOffered:
      return record_offer(copy, event.ranges, time);
    case TraceEventType::kManifestStored:
      if (!copy.manifest_time || run_.find_ledger_loss(node, *copy.manifest_time, time))
        copy.manifest_time = time;
      return;
    case TraceEventType::kStored:
      // PayloadDeduplicator copies ranges between a station's pulls without a kSent event.
      if (event.direction == Direction::kPull) record_offer(copy, event.ranges, time);
      last_change_time_ = time;
      copy.removed_from_store -= event.ranges;
      return add_ranges(copy, event.ranges, time);
    case TraceEventType::kSignalled:
      if ((event.ranges - copy.held).empty()) return;
      return add_ranges(copy, event.ranges & get_recoverable_ranges(node, copy, time), time);
    case TraceEventType::kAcknowledged:
      copy.acknowledged |= event.ranges;
      return;
    case TraceEventType::kRevoked: {
      PayloadCopy& peer_copy = transfer->copies[event.peer];
      PayloadCopy::LossReport& report = peer_copy.loss_reports[node];
      if (report.ranges.empty() || run_.find_ledger_loss(node, report.time, time)) report = {.time = time};
      report.ranges |= event.ranges - peer_copy.held;
      return;
    }
    case TraceEventType::kDiscarded:
      last_change_time_ = time;
      copy.discarded |= event.ranges;
      for (auto& [other_node, report] : copy.loss_reports) report.ranges -= event.ranges;
      [[fallthrough]];
    case TraceEventType::kEvicted:
    case TraceEventType::kReleased:
      if (event.type == TraceEventType::kEvicted) copy.ever_evicted |= event.ranges;
      remove_ranges(copy, event.ranges, time);
      return update_fatal_fault(event.id, *transfer, time);
  }
}

void CopyTracker::update_fatal_fault(const TransferId& id, TransferCopies& transfer, Duration time) const {
  const ObservedFault* last_fault = nullptr;
  for (const auto& [node, copy] : transfer.copies) last_fault = std::max(last_fault, copy.fault, std::less());
  if (transfer.fatal_fault != nullptr || last_fault == nullptr) return;
  const std::vector<const ObservedFile*>& files = run_.rows[transfer.row_index].files;
  if (!files.empty() && files.front()->time <= time &&
      run_.observation.transfers[transfer.row_index].reply.value_or(TransferStatus()).id == id)
    return;
  IntervalSet missing = Range{0, run_.get_payload_bytes(id)};
  const bool is_push = run_.scenario.transfers[transfer.row_index].direction == Direction::kPush;
  bool has_manifest = false;
  for (const auto& [node, copy] : transfer.copies) {
    if (run_.faults.find_fault(node, {FaultType::kDecommission}, {{}, time})) continue;
    if (!run_.faults.find_corruption(node, id, time)) missing -= copy.held;
    // The source wrote the manifest at any time between the request and its reply.
    has_manifest |=
        copy.manifest_time && !run_.find_ledger_loss(node, *copy.manifest_time, time) &&
        !(run_.is_orbital(node) && is_push && run_.find_submission_loss(transfer.row_index, time));
  }
  if (!missing.empty() || !has_manifest) transfer.fatal_fault = last_fault;
}

}  // namespace obt
