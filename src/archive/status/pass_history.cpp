#include "archive/status/pass_history.h"

#include <ranges>

namespace obt {
namespace {

constexpr std::size_t kNodeHistoryLimit = 1024;
constexpr std::size_t kFleetHistoryLimit = 16'384;
constexpr std::size_t kRecentStationPassCount = 32;
constexpr Duration kSaveDelay = 1s;
constexpr Duration kOpenPassSaveInterval = 5s;
// The records are in RecordTable::kNode, whose changes do not advance the disk's position.
constexpr std::string_view kPassRecordPrefix = "pass/";

Bytes format_record_key(const PassId& id) {
  const std::string key =
      fmt::format("{}{}/{}/{}", kPassRecordPrefix, id.node, id.station, id.start.time_since_epoch().count());
  return {key.begin(), key.end()};
}

}  // namespace

PassHistory::PassHistory(const NodeContext& context)
    : context_(context),
      maximum_count_(context.is_gateway(context.self) ? kFleetHistoryLimit : kNodeHistoryLimit) {
  context_.store.visit_records(RecordTable::kNode, [this](ByteView key, ByteView value) {
    if (as_text(key).starts_with(kPassRecordPrefix)) insert_record(decode_stored_value<PassRecord>(value));
  });
}

void PassHistory::put_pass(PassRecord pass) {
  const PassId id = pass.get_id();
  const PassWindow window = pass.planned.value_or(PassWindow{pass.start, pass.end});
  const auto known = records_.find(id);
  const bool is_progress = pass.is_open && known != records_.end() && known->second.is_open;
  if (const PassRecord* other = is_progress ? nullptr : find_overlapping_pass(id.node, id.station, window)) {
    const bool is_explained = pass.failure == PassCause::kNoSignal && other->failure == PassCause::kNodeDown;
    if (pass.is_missed && (!other->is_missed || is_explained)) return;
    if (other->is_missed) erase_record(other->get_id());
  }
  change_observers.notify_observers(pass);
  insert_record(std::move(pass));
  unsaved_ids_.insert(id);
  save_timer_.arm_after(is_progress ? kOpenPassSaveInterval : kSaveDelay);
  if (records_.size() > maximum_count_) erase_oldest_record();
}

void PassHistory::erase_oldest_record() {
  const auto record = std::ranges::find_if(records_, [this](const auto& entry) {
    return station_record_counts_[entry.first.station] > kRecentStationPassCount;
  });
  erase_record((record != records_.end() ? record : records_.begin())->first);
}

std::map<NodeId, StationPassCounts> PassHistory::count_recent_passes(WallTime time) const {
  std::map<NodeId, StationPassCounts> counts_by_station;
  for (const PassRecord& pass : records_ | std::views::values | std::views::reverse) {
    if (!pass.planned || pass.get_last_time() < time || pass.failure == PassCause::kStationDown ||
        pass.failure == PassCause::kStationUnreachable)
      continue;
    StationPassCounts& counts = counts_by_station[pass.station];
    if (counts.pass_count == kRecentStationPassCount) continue;
    ++counts.pass_count;
    if (pass.is_missed) ++counts.missed_count;
  }
  return counts_by_station;
}

void PassHistory::erase_missed_passes(WallTime after_time) {
  for (auto record = records_.lower_bound({after_time}); record != records_.end();) {
    const PassRecord& pass = (record++)->second;
    if (pass.is_missed) erase_record(pass.get_id());
  }
}

const PassRecord* PassHistory::find_overlapping_pass(NodeId node, NodeId station,
                                                     const PassWindow& window) const {
  const auto next = pair_index_.lower_bound({node, station, window.end});
  if (next == pair_index_.begin()) return nullptr;
  const auto& [other_node, other_station, start] = *std::prev(next);
  if (other_node != node || other_station != station) return nullptr;
  const PassRecord& pass = records_.at({start, node, station});
  return pass.get_last_time() > window.start ? &pass : nullptr;
}

std::vector<PassRecord> PassHistory::list_passes(const PassQuery& query) const {
  std::vector<std::pair<std::uint64_t, const PassRecord*>> matches;  // With the key to sort by.
  for (const PassRecord& pass : records_ | std::views::values | std::views::reverse) {
    if (pass.get_last_time() >= query.since && query.matches_pair(pass.node, pass.station))
      matches.emplace_back(query.order == PassOrder::kMostLostFirst ? pass.get_lost_bytes() : 0, &pass);
  }
  std::ranges::stable_sort(matches, std::greater(), [](const auto& match) { return match.first; });
  matches.resize(std::min(matches.size(), query.limit));
  std::vector<PassRecord> passes;
  passes.reserve(matches.size());
  for (const auto& [key, pass] : matches) passes.emplace_back(*pass).encoded_samples = Bytes();
  return passes;
}

void PassHistory::insert_record(PassRecord pass) {
  const PassId id = pass.get_id();
  if (pair_index_.emplace(id.node, id.station, id.start).second) ++station_record_counts_[id.station];
  records_[id] = std::move(pass);
}

void PassHistory::erase_record(PassId id) {
  station_record_counts_[id.station] -= pair_index_.erase({id.node, id.station, id.start});
  records_.erase(id);
  unsaved_ids_.insert(id);
  save_timer_.arm_after(kSaveDelay);
}

void PassHistory::save_records() {
  for (const PassId& id : std::exchange(unsaved_ids_, {})) {
    if (const auto record = records_.find(id); record != records_.end()) {
      context_.store.put_record(RecordTable::kNode, format_record_key(id),
                                encode_stored_value(record->second));
    } else {
      context_.store.erase_record(RecordTable::kNode, format_record_key(id));
    }
  }
}

}  // namespace obt
