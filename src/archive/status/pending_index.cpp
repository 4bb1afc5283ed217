#include "archive/status/pending_index.h"

#include <ranges>

namespace obt {
namespace {

// Selects the `limit` oldest ids of all nodes, and the oldest of each.
class ExampleSelection {
 public:
  explicit ExampleSelection(std::size_t limit) : limit_(limit) {}

  void add_node_ids(const std::set<TransferId>& ids) {
    if (!ids.empty()) first_ids_.insert(*ids.begin());
    for (const TransferId& id : ids | std::views::take(limit_)) oldest_ids_.insert(id);
    while (oldest_ids_.size() > limit_) oldest_ids_.erase(std::prev(oldest_ids_.end()));
  }

  std::vector<TransferStatus> take_statuses(const std::map<TransferId, TransferStatus>& statuses) {
    oldest_ids_.merge(first_ids_);
    std::vector<TransferStatus> examples;
    examples.reserve(oldest_ids_.size());
    for (const TransferId& id : oldest_ids_) examples.push_back(statuses.at(id));
    return examples;
  }

 private:
  std::size_t limit_;
  std::set<TransferId> first_ids_;
  std::set<TransferId> oldest_ids_;
};

}  // namespace

void PendingIndex::add_status(const TransferStatus& status) {
  NodeIndex& node = nodes_[status.node_name];
  ++node.counts[status.state];
  if (status.state == TransferState::kFailed) {
    node.failed_ids[{status.direction, status.stream}].insert(status.id);
  } else if (status.deadline_status == DeadlineStatus::kLate ||
             status.deadline_status == DeadlineStatus::kInfeasible) {
    node.at_risk_ids.insert(status.id);
  }
  if (status.single_copy_bytes > 0) node.single_copy_ids.insert(status.id);
  node.single_copy_bytes += status.single_copy_bytes;
}

void PendingIndex::remove_status(const TransferStatus& status) {
  NodeIndex& node = nodes_.at(status.node_name);
  --node.counts[status.state];
  if (status.state == TransferState::kFailed) {
    const auto stream = node.failed_ids.find({status.direction, status.stream});
    stream->second.erase(status.id);
    if (stream->second.empty()) node.failed_ids.erase(stream);
  }
  node.at_risk_ids.erase(status.id);
  node.single_copy_ids.erase(status.id);
  node.single_copy_bytes -= status.single_copy_bytes;
}

void PendingIndex::add_counts(CatalogCounts& counts, const NodeNameFilter& filter) const {
  for (const auto& [name, node] : nodes_) {
    if (filter && !filter(name)) continue;
    for (const auto& [state, count] : node.counts) counts.by_state[state] += count;
  }
}

PendingDigest PendingIndex::create_digest(const std::map<TransferId, TransferStatus>& statuses,
                                          std::size_t limit, const NodeNameFilter& filter) const {
  PendingDigest digest;
  ExampleSelection at_risk(limit);
  ExampleSelection single_copy(limit);
  for (const auto& [name, node] : nodes_) {
    if (filter && !filter(name)) continue;
    digest.blocked_stream_count += node.failed_ids.size();
    digest.at_risk_count += node.at_risk_ids.size();
    digest.single_copy_bytes += node.single_copy_bytes;
    at_risk.add_node_ids(node.at_risk_ids);
    single_copy.add_node_ids(node.single_copy_ids);
    for (const auto& [stream, ids] : node.failed_ids) {
      digest.blocking_transfers.push_back(statuses.at(*ids.begin()));
      if (digest.blocking_transfers.size() >= limit) break;
    }
  }
  digest.at_risk_transfers = at_risk.take_statuses(statuses);
  digest.single_copy_transfers = single_copy.take_statuses(statuses);
  return digest;
}

}  // namespace obt
