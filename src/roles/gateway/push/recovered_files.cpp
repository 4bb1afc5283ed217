#include "roles/gateway/push/recovered_files.h"

namespace obt {
namespace {

constexpr ProblemKind kFileRecovered{"file_recovered", Severity::kWarning};
constexpr Duration kListingDelay = 100ms;
constexpr Duration kListingInterval = 10s;
constexpr std::size_t kMaximumListedFiles = 100;
constexpr int kKeyDepth = 4;  // NODE/STREAM/ID/NAME

void append_keys(ObjectStore& store, const std::string& key, int depth, std::vector<std::string>& keys) {
  if (depth == 0) return keys.push_back(key);
  for (const std::string& name : store.list_children(key)) {
    if (keys.size() < kMaximumListedFiles)
      append_keys(store, fmt::format("{}/{}", key, name), depth - 1, keys);
  }
}

}  // namespace

RecoveredFiles::RecoveredFiles(NodeContext& context, std::shared_ptr<ObjectStore> store)
    : context_(context), store_(std::move(store)) {
  schedule_listing();
}

void RecoveredFiles::schedule_listing() { listing_job_.schedule_attempt(kListingDelay); }

JobAttempt RecoveredFiles::prepare_listing() {
  const auto keys = std::make_shared<std::vector<std::string>>();
  return {[this, keys] {
            append_keys(*store_, kRecoveredKey, kKeyDepth, *keys);
            std::ranges::sort(*keys);
          },
          [this, keys] {
            report_files(*keys);
            if (!keys_.empty()) listing_job_.schedule_attempt(kListingInterval);
          }};
}

void RecoveredFiles::report_files(const std::vector<std::string>& keys) {
  for (const std::string& key : std::exchange(keys_, keys)) {
    if (!std::ranges::binary_search(keys, key)) context_.problems.clear_problem(kFileRecovered, key);
  }
  for (const std::string& key : keys) {
    context_.problems.report_problem(
        kFileRecovered,
        {.subject = key,
         .message = store_->format_location(key) + " is intact, but its stream may have continued without it",
         .remedy = "copy it elsewhere if you need it, then delete it"});
  }
}

}  // namespace obt
