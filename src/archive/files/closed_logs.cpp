#include "archive/files/closed_logs.h"

#include "archive/publication/publication_log.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

using CommitPredicate = std::function<bool(const CommitRecord&)>;

// Whether the log began in the current epoch, or has a matching commit from its reopening on.
bool has_commit_since_reopening(ObjectStore& store, const std::string& node_name,
                                const CommitPredicate& is_match) {
  const std::shared_ptr<const Epoch> epoch = store.find_log_registry()->get_epoch();
  const auto accepted_log =
      std::ranges::find(epoch->logs, to_lower_case(format_log_key(Direction::kPush, node_name)),
                        [](const auto& entry) { return to_lower_case(entry.first); });
  if (accepted_log == epoch->logs.end()) return true;
  const RecordLog log = open_log(store, accepted_log->first);
  bool is_reopened = false;
  for (LogPosition position{.next_index = accepted_log->second.end_index, .epoch = epoch->number};;) {
    const LogSegment<CommitRecord> segment = log.read_records<CommitRecord>(position);
    if (segment.snapshot_index) return true;
    for (const CommitRecord& commit : segment.records) {
      is_reopened |= commit.reopened_epoch == epoch->number;
      if (is_reopened && is_match(commit)) return true;
    }
    if (segment.is_at_end) return false;
    position = segment.end;
  }
}

}  // namespace

bool has_been_restored(ObjectStore& store) {
  const LogRegistry* registry = store.find_log_registry();
  return registry != nullptr && registry->get_epoch()->number > 0;
}

bool is_log_closed(ObjectStore& store, const std::string& node_name) {
  return !has_commit_since_reopening(store, node_name, [](const CommitRecord&) { return true; });
}

bool has_push_in_current_epoch(ObjectStore& store, const std::string& node_name, const std::string& stream) {
  return has_commit_since_reopening(store, node_name, [&](const CommitRecord& commit) {
    return std::ranges::any_of(commit.decisions,
                               [&](const Decision& decision) { return decision.manifest.stream == stream; });
  });
}

std::optional<std::string> explain_awaited_report(ObjectStore& store, const NodeNames& node_names,
                                                  std::span<const TransferStatus> files) {
  std::set<std::string> names;
  for (const TransferStatus& file : files) {
    if (file.direction == Direction::kPush && node_names.contains(file.orbital_node))
      names.insert(node_names.at(file.orbital_node));
  }
  for (const std::string& name : names) {
    if (!is_log_closed(store, name)) continue;
    return fmt::format(
        "the archive was restored, and {0} has yet to report whether it published newer files: wait for its "
        "next contact, select a file or step by its number, or if the node is gone for good run `obt "
        "decommission {0}`",
        name);
  }
  return std::nullopt;
}

}  // namespace obt
