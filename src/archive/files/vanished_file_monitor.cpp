#include "archive/files/vanished_file_monitor.h"

namespace obt {
namespace {

constexpr Duration kCheckInterval = 5s;
// Each stream costs one request to the store, so these limit the request rate of an idle gateway.
constexpr std::size_t kStreamsPerCheck = 16;
constexpr std::size_t kMaximumReportedCount = 64;

}  // namespace

VanishedFileMonitor::VanishedFileMonitor(EventLoop& loop, ProblemRegistry& problems, PublishedFiles files,
                                         std::string gateway_name, std::function<bool()> is_catalog_current)
    : problems_(problems),
      files_(std::move(files)),
      gateway_name_(std::move(gateway_name)),
      is_catalog_current_(std::move(is_catalog_current)),
      job_(loop, problems,
           {.subject = "objects", .action = "check the newest files", .first_retry_delay = 1s},
           [this] { return prepare_check(); }) {
  job_.schedule_attempt(kCheckInterval);
}

JobAttempt VanishedFileMonitor::prepare_check() {
  if (!is_catalog_current_()) {
    report_files({});
    return {};
  }
  const auto files = std::make_shared<std::vector<TransferStatus>>();
  return {[this, files] { *files = check_next_streams(); },
          [this, files] { report_files(std::move(*files)); }};
}

std::vector<TransferStatus> VanishedFileMonitor::check_next_streams() {
  if (unchecked_streams_.empty()) unchecked_streams_ = files_.list_streams({.direction = Direction::kPush});
  std::set<std::pair<std::string, std::string>> streams;
  for (; !unchecked_streams_.empty() && streams.size() < kStreamsPerCheck; unchecked_streams_.pop_back())
    streams.emplace(unchecked_streams_.back().node_name, unchecked_streams_.back().name);
  for (const TransferStatus& file : vanished_files_) streams.emplace(file.node_name, file.stream);
  std::vector<TransferStatus> files;
  for (const auto& [node_name, stream] : streams) {
    const std::optional<TransferStatus> file = files_.find_newest_push({node_name, Direction::kPush, stream});
    if (file && file->is_deleted && !file->is_missing && files.size() < kMaximumReportedCount)
      files.push_back(*file);
  }
  return files;
}

void VanishedFileMonitor::report_files(std::vector<TransferStatus> files) {
  for (const TransferStatus& file : std::exchange(vanished_files_, std::move(files))) {
    if (std::ranges::count(vanished_files_, file.id, &TransferStatus::id) == 0)
      problems_.clear_problem(kNewestFileVanished, file.path);
  }
  for (const TransferStatus& file : vanished_files_) {
    problems_.report_problem(
        kNewestFileVanished,
        {.subject = file.path,
         .node = file.orbital_node,
         .message =
             fmt::format("{}, the newest file of its stream, has vanished without `obt rm`", file.path),
         .remedy = fmt::format("Copy it back. If the store was restored, run `obt archive accept`. If the "
                               "file was deleted deliberately, run: obt rm {} --node {}",
                               to_string(file.id), gateway_name_),
         .transfer_id = to_string(file.id)});
  }
  job_.schedule_attempt(kCheckInterval);
}

}  // namespace obt
