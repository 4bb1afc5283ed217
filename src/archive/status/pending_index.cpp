#include "archive/status/pending_index.h"

#include <ranges>

namespace obt {

void PendingIndex::ExampleSet::add_status(const TransferStatus& status) {
  ids_.insert(status.id);
  node_ids_[status.orbital_node].insert(status.id);
}

void PendingIndex::ExampleSet::remove_status(const TransferStatus& status) {
  if (ids_.erase(status.id) > 0) node_ids_.at(status.orbital_node).erase(status.id);
}

std::set<TransferId> PendingIndex::ExampleSet::select_ids(std::size_t limit) const {
  std::set<TransferId> selected_ids;
  for (const TransferId& id : ids_ | std::views::take(limit)) selected_ids.insert(id);
  for (const auto& [node, ids] : node_ids_) {
    if (!ids.empty()) selected_ids.insert(*ids.begin());
  }
  return selected_ids;
}

void PendingIndex::add_status(const TransferStatus& status) {
  if (status.state == TransferState::kFailed) {
    failed_ids_[{status.orbital_node, status.direction, status.stream}].insert(status.id);
  } else if (status.deadline_status == DeadlineStatus::kLate ||
             status.deadline_status == DeadlineStatus::kInfeasible) {
    at_risk_ids_.add_status(status);
  }
  if (status.single_copy_bytes > 0) single_copy_ids_.add_status(status);
  single_copy_bytes_ += status.single_copy_bytes;
  if (status.awaits_ticket) unticketed_pulls_.emplace(status.orbital_node, status.stream, status.id);
}

void PendingIndex::remove_status(const TransferStatus& status) {
  if (status.state == TransferState::kFailed) {
    const auto stream = failed_ids_.find({status.orbital_node, status.direction, status.stream});
    stream->second.erase(status.id);
    if (stream->second.empty()) failed_ids_.erase(stream);
  }
  at_risk_ids_.remove_status(status);
  single_copy_ids_.remove_status(status);
  single_copy_bytes_ -= status.single_copy_bytes;
  if (status.awaits_ticket) unticketed_pulls_.erase({status.orbital_node, status.stream, status.id});
}

std::vector<TransferId> PendingIndex::list_unticketed_pulls(NodeId orbital_node,
                                                            const std::string& stream) const {
  const auto ids =
      std::ranges::subrange(unticketed_pulls_.lower_bound({orbital_node, stream, {}}),
                            unticketed_pulls_.upper_bound({orbital_node, stream, {UINT64_MAX, UINT64_MAX}})) |
      std::views::elements<2>;
  return {ids.begin(), ids.end()};
}

PendingDigest PendingIndex::create_digest(const std::map<TransferId, TransferStatus>& statuses,
                                          std::size_t limit) const {
  PendingDigest digest{.blocked_stream_count = failed_ids_.size(),
                       .at_risk_count = at_risk_ids_.count_ids(),
                       .single_copy_bytes = single_copy_bytes_};
  std::vector<TransferStatus>& blocking = digest.blocking_transfers;
  for (const auto& [stream, ids] : failed_ids_) {
    if (blocking.empty() || blocking.size() < limit || blocking.back().orbital_node != std::get<0>(stream))
      blocking.push_back(statuses.at(*ids.begin()));
  }
  for (const TransferId& id : at_risk_ids_.select_ids(limit))
    digest.at_risk_transfers.push_back(statuses.at(id));
  for (const TransferId& id : single_copy_ids_.select_ids(limit))
    digest.single_copy_transfers.push_back(statuses.at(id));
  return digest;
}

}  // namespace obt
