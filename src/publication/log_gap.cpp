#include "publication/log_gap.h"

#include <charconv>
#include <ranges>

#include "core/rounding.h"

namespace obt {
namespace {

// The time to list a log grows with its length. In a longer one, only a few later batches are probed.
constexpr std::uint64_t kMaximumListedBatchCount = 1024;
constexpr std::array<std::uint64_t, 4> kProbedDistances{1, 4, 32, 512};

std::uint64_t find_highest_sequence(ObjectStore& store, const std::string& stream_key) {
  std::uint64_t highest_sequence = 0;
  const std::vector<std::string> names = store.list_children(stream_key);
  for (const std::string& name : std::views::reverse(names)) {
    std::uint32_t sequence = 0;
    std::from_chars(name.data(), name.data() + name.size(), sequence);
    if (sequence > highest_sequence && name == fmt::format("{:08}", sequence) &&
        !store.list_children(fmt::format("{}/{}", stream_key, name)).empty()) {
      highest_sequence = sequence;
    }
  }
  return highest_sequence;
}

std::optional<SnapshotRecord> find_first_snapshot(const PublicationLog& log, const IntervalSet& batches,
                                                  std::uint64_t first_index) {
  for (std::uint64_t index = divide_rounding_up(first_index + 1, kSnapshotInterval) * kSnapshotInterval;
       batches.contains_range({index - 1, index}); index += kSnapshotInterval) {
    if (auto snapshot = log.read_snapshot(index)) return snapshot;
  }
  return std::nullopt;
}

}  // namespace

std::optional<LogGap> find_log_gap(ObjectStore& store, const PublicationLog& log,
                                   const std::string& node_name, std::uint64_t end_index,
                                   bool may_be_lost_whole) {
  const auto has_commit = [&](std::uint64_t distance) {
    return log.read_commit(end_index + distance).has_value();
  };
  if (end_index > kMaximumListedBatchCount && std::ranges::none_of(kProbedDistances, has_commit))
    return std::nullopt;
  const IntervalSet batches = log.list_batches();
  LogGap gap{.next_index = skip_lost_batches(batches, end_index)};
  const bool has_later_batches = gap.next_index > end_index;
  if (!has_later_batches && (end_index > 0 || !may_be_lost_whole)) return std::nullopt;
  gap.snapshot = find_first_snapshot(log, batches, gap.next_index);
  if (!gap.snapshot) {
    const std::string node_key = "objects/" + node_name;
    for (const std::string& stream : store.list_children(node_key)) {
      if (const std::uint64_t sequence = find_highest_sequence(store, fmt::format("{}/{}", node_key, stream)))
        gap.highest_sequences[stream] = sequence;
    }
  }
  // Another gateway may have committed the batch meanwhile.
  if ((!has_later_batches && gap.highest_sequences.empty()) || has_commit(0)) return std::nullopt;
  return gap;
}

}  // namespace obt
