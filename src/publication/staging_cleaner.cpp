#include "publication/staging_cleaner.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kCleanupRetryDelay = 10s;

}  // namespace

StagingCleaner::StagingCleaner(EventLoop& loop, ObjectStore& store)
    : loop_(loop), store_(store), timer_(loop, [this] { start_cleanup(); }) {}

void StagingCleaner::start_cleanup() {
  loop_.submit_work(
      WorkLane::kArchive, [this] { discard_stale_staging(); },
      [this](const std::optional<Error>& error) {
        if (error) spdlog::warn("cleanup of stale staging will be retried: {}", error->what());
        timer_.arm_after(error ? kCleanupRetryDelay : kStagingCleanupInterval);
      });
}

void StagingCleaner::discard_stale_staging() {
  std::set<std::string> remaining_names;
  for (const std::string& name : store_.list_children(kStagingKey)) {
    if (listed_names_.contains(name) ||
        (store_.is_staged_by_owner(name) && !store_.is_staged_by_process(name))) {
      store_.discard_staging(name);
    } else {
      remaining_names.insert(name);
    }
  }
  listed_names_ = std::move(remaining_names);
}

}  // namespace obt
