#include "roles/gateway/pull/pull_log_locator.h"

#include "base/config/removed_node.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {
namespace {

// It probes keys, because the time to list a log grows with its length.
std::uint64_t find_end_index(const RecordLog& log, std::uint64_t index) {
  std::uint64_t step = 1;
  for (; log.read_record(index + step - 1); step *= 2) index += step;
  for (step /= 2; step > 0; step /= 2) {
    if (log.read_record(index + step - 1)) index += step;
  }
  return index;
}

NodeId find_record_node(const std::string& log_key, ByteView bytes) {
  const auto record = decode_record<PullRecord>(log_key, bytes);
  return !record.tickets.empty()         ? record.tickets.back().request.orbital_node
         : !record.outcomes.empty()      ? record.outcomes.back().request.orbital_node
         : !record.data_sets.empty()     ? record.data_sets.back().request.orbital_node
         : !record.final_tickets.empty() ? record.final_tickets.back().request.orbital_node
         : !record.refusals.empty()      ? record.refusals.back().orbital_node
                                         : kNoNode;
}

}  // namespace

PullLogLocator::PullLogLocator(ObjectStore& store, const ClusterConfig& cluster) : store_(store) {
  for (const NodeConfig& node : cluster.nodes) {
    if (is_removed_node(node)) continue;
    configured_ids_.insert(node.id);
    named_nodes_.emplace(format_log_key(Direction::kPull, node.name), node.id);
  }
}

std::string PullLogLocator::locate_log(const NodeConfig& node, const std::string& current_key,
                                       const LogPosition& position) {
  std::string named_key = format_log_key(Direction::kPull, node.name);
  if (is_removed_node(node)) return named_key;
  const NodeId current_node = find_node(current_key, position.next_index);
  const std::string removed_suffix = create_removed_node(node.id, "").name;
  if (current_node == node.id && !current_key.ends_with(removed_suffix)) return current_key;
  std::set<std::string> keys;
  for (const std::string& name : store_.list_children(kPullLogsKey)) {
    if (const std::string key = format_log_key(Direction::kPull, name);
        is_log_key(key) && !name.ends_with(removed_suffix))
      keys.insert(key);
  }
  const NodeId named_node = keys.contains(named_key) ? find_node(named_key) : kNoNode;
  if (named_node == node.id) return named_key;
  for (const std::string& key : keys) {
    if (find_node(key) == node.id) return key;
  }
  if (position.next_index > 0 && current_node == kNoNode) return current_key;  // Its reader finds the loss.
  return is_configured(named_node) ? fmt::format("{}+{}", named_key, node.id) : named_key;
}

NodeId PullLogLocator::find_node(const std::string& key, std::uint64_t known_count) {
  const std::shared_ptr<const Epoch> epoch = store_.find_log_registry()->get_epoch();
  const std::pair cache_key(epoch->number, key);
  if (const std::scoped_lock lock(mutex_); cached_nodes_.contains(cache_key))
    return cached_nodes_.at(cache_key);
  const RecordLog log(store_, key);
  const AcceptedLog accepted = epoch->logs.contains(key) ? epoch->logs.at(key) : AcceptedLog();
  // No other node continues the log while its first node is configured. This saves the search for its end.
  const auto named = named_nodes_.find(key);
  if (named != named_nodes_.end() && !accepted.lost_indices.contains_range({0, 1})) {
    const std::optional<Bytes> bytes = log.read_record(0);
    if (!bytes && known_count == 0 && accepted.end_index == 0) return kNoNode;
    if (bytes && find_record_node(key, *bytes) == named->second) {
      const std::scoped_lock lock(mutex_);
      return cached_nodes_[cache_key] = named->second;
    }
  }
  for (std::uint64_t index = find_end_index(log, std::max(known_count, accepted.end_index)); index-- > 0;) {
    if (accepted.lost_indices.contains_range({index, index + 1})) continue;
    const std::optional<Bytes> bytes = log.read_record(index);
    if (!bytes) break;
    const NodeId node = find_record_node(key, *bytes);
    if (node == kNoNode) continue;
    const std::scoped_lock lock(mutex_);
    return cached_nodes_[cache_key] = node;
  }
  return kNoNode;
}

}  // namespace obt
