#include "transfer/gateway/failure_detector.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kEvaluationInterval = 500ms;
constexpr Duration kSilentNodeTimeout = 10s;

}  // namespace

FailureDetector::FailureDetector(CustodyAgent& agent, const SourceTracker& sources)
    : agent_(agent), sources_(sources) {
  agent_.ledger.change_observers.add_observer(std::bind_front(&FailureDetector::handle_change, this));
  agent_.ledger.release_observers.add_observer([this](const CustodyEntry& entry) {
    copy_searches_.erase(entry.id);
    permanent_failures_.erase(entry.id);
  });
}

std::optional<std::string> FailureDetector::find_failure(const TransferId& id) const {
  if (const auto failure = permanent_failures_.find(id); failure != permanent_failures_.end())
    return failure->second;
  const auto search = copy_searches_.find(id);
  return search == copy_searches_.end() ? std::nullopt : search->second.failure;
}

void FailureDetector::record_permanent_failure(const CustodyEntry& entry, const std::string& reason) {
  if (permanent_failures_.emplace(entry.id, reason).second) agent_.ledger.schedule_notification(entry);
}

void FailureDetector::handle_change(CustodyEntry& entry) {
  if (entry.direction != Direction::kPush) return;
  const SourceKnowledge& source = sources_.get_knowledge(entry.id);
  if (!source.is_orphaned && !(source.source_status && !source.source_status->lost_ranges.empty())) {
    copy_searches_.erase(entry.id);
  } else if (copy_searches_.try_emplace(entry.id, CopySearch{agent_.get_time()}).second) {
    for (const NodeId node : agent_.peers.list_other_ground_nodes()) entry.peers[node].is_audit_due = true;
    agent_.ledger.schedule_notification(entry);
    evaluation_timer_.arm_after(kEvaluationInterval);
  }
}

void FailureDetector::evaluate_copy_searches() {
  std::set<NodeId> changed_nodes;
  for (auto& [id, search] : copy_searches_) {
    const CustodyEntry& entry = *agent_.ledger.find_entry(id);
    std::optional<std::string> failure = is_complete(entry, search) ? explain_failure(entry) : std::nullopt;
    if (failure == search.failure) continue;
    if (failure) spdlog::error("event=transfer_failed id={} reason=\"{}\"", to_string(id), *failure);
    search.failure = std::move(failure);
    changed_nodes.insert(entry.orbital_node);
  }
  // A failure also changes the statuses of the successors.
  for (const NodeId node : changed_nodes) {
    for (const CustodyEntry* entry : agent_.ledger.list_entries(node))
      agent_.ledger.schedule_notification(*entry);
  }
  if (!copy_searches_.empty()) evaluation_timer_.arm_after(kEvaluationInterval);
}

bool FailureDetector::is_complete(const CustodyEntry& entry, const CopySearch& search) const {
  const Duration age = agent_.get_time() - search.start_time;
  return std::ranges::all_of(entry.peers, [&](const auto& item) {
    const auto& [node, progress] = item;
    return !progress.is_audit_due || agent_.context.is_orbital(node) ||
           std::min(age, agent_.peers.get_silence(node)) >= kSilentNodeTimeout;
  });
}

std::optional<std::string> FailureDetector::explain_failure(const CustodyEntry& entry) const {
  const SourceKnowledge& source = sources_.get_knowledge(entry.id);
  IntervalSet missing = source.source_status ? source.source_status->lost_ranges : entry.get_payload_range();
  missing -= agent_.ledger.get_held_ranges(entry);
  bool has_manifest = entry.manifest.has_value();
  std::string silent_nodes;
  for (const auto& [node, progress] : entry.peers) {
    if (agent_.context.is_orbital(node)) continue;
    if (agent_.peers.get_silence(node) < kSilentNodeTimeout) {
      missing -= progress.claim.ranges;
      has_manifest = has_manifest || progress.claim.manifest_revision != 0;
    } else {
      silent_nodes += (silent_nodes.empty() ? "; unreachable: " : ", ") + agent_.context.get_name(node);
    }
  }
  if (missing.empty() && has_manifest) return std::nullopt;
  const std::string cause = source.source_status ? source.source_status->loss_cause : "";
  return fmt::format(
      "{} has lost {}{}, and no ground node has a copy{}", agent_.context.get_name(entry.orbital_node),
      has_manifest ? fmt::format("{} bytes of the file", missing.count_bytes()) : "the file and its manifest",
      cause.empty() ? "" : fmt::format(" ({})", cause), silent_nodes);
}

}  // namespace obt
