#include "archive/status/summary_table.h"

#include "base/config/removed_node.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kSummaryRecordPrefix = "summary/";
constexpr Duration kMinimumSampleInterval = 2s;
constexpr Duration kSaveInterval = 5s;

}  // namespace

SummaryTable::SummaryTable(const NodeContext& context) : context_(context) {
  context_.store.visit_records(RecordTable::kNode, [this](ByteView key, ByteView value) {
    if (!as_text(key).starts_with(kSummaryRecordPrefix)) return;
    const auto summary = decode_stored_value<NodeSummary>(value);
    if (!context_.is_orbital(summary.node) || is_removed_node(context_.cluster.get_node(summary.node)))
      return;
    payload_versions_[summary.node] = summary.payload_version;
    entries_[summary.node] = {summary,
                              context_.get_time() - (context_.get_wall_time() - summary.update_time)};
  });
}

void SummaryTable::put_summary(const NodeSummary& summary) {
  Entry& entry = entries_[summary.node];
  entry.summary = summary;
  entry.summary.clock_offset.reset();
  entry.arrival_time = context_.get_time();
  const Duration remote_time = std::max(summary.update_time, WallTime()).time_since_epoch();
  const Duration difference = remote_time - entry.arrival_time.time_since_epoch();
  // Reports that were queued, as during a pause of this process, arrive together and are one sample.
  if (!entry.clock_difference || entry.arrival_time - entry.sample_time >= kMinimumSampleInterval) {
    entry.previous_clock_difference = entry.clock_difference;
    entry.sample_time = entry.arrival_time;
  }
  entry.clock_difference = difference;
  if (!context_.is_orbital(summary.node)) return;
  unsaved_nodes_.insert(summary.node);
  save_timer_.arm_after(kSaveInterval);
  const std::scoped_lock lock(version_mutex_);
  payload_versions_[summary.node] = summary.payload_version;
}

std::uint32_t SummaryTable::get_payload_version(NodeId node) const {
  const std::scoped_lock lock(version_mutex_);
  return payload_versions_.contains(node) ? payload_versions_.at(node) : 0;
}

std::vector<NodeSummary> SummaryTable::list_summaries() const {
  std::vector<NodeSummary> summaries;
  summaries.reserve(entries_.size());
  for (const auto& [node, entry] : entries_) summaries.push_back(complete_summary(entry));
  return summaries;
}

std::optional<Duration> SummaryTable::find_fleet_clock_offset() const {
  std::vector<Duration> differences;
  for (const auto& [node, entry] : entries_) {
    if (entry.clock_difference && node != context_.self) differences.push_back(*entry.clock_difference);
  }
  if (differences.empty()) return std::nullopt;
  const auto median = differences.begin() + (std::ssize(differences) - 1) / 2;
  std::ranges::nth_element(differences, median);
  return *median - (context_.get_wall_time().time_since_epoch() - context_.get_time().time_since_epoch());
}

NodeSummary SummaryTable::complete_summary(const Entry& entry) const {
  NodeSummary summary = entry.summary;
  const Duration own_difference =
      context_.get_wall_time().time_since_epoch() - context_.get_time().time_since_epoch();
  summary.update_time = WallTime(entry.arrival_time.time_since_epoch() + own_difference);
  if (entry.previous_clock_difference) {
    // One delayed report must not look like a slow clock.
    summary.clock_offset = std::ranges::min(*entry.clock_difference - own_difference,
                                            *entry.previous_clock_difference - own_difference, {},
                                            [](Duration offset) { return std::chrono::abs(offset); });
  }
  return summary;
}

void SummaryTable::save_summaries() {
  for (const NodeId node : std::exchange(unsaved_nodes_, {}))
    put_node_record(context_.store, fmt::format("{}{}", kSummaryRecordPrefix, node),
                    complete_summary(entries_.at(node)));
}

}  // namespace obt
