#include "publication/staging_cleaner.h"

namespace obt {

StagingCleaner::StagingCleaner(EventLoop& loop, ProblemRegistry& problems, ObjectStore& store)
    : store_(store),
      job_(loop, problems,
           {.subject = kStagingKey,
            .action = "discard stale staging",
            .remedy = fmt::format("make {} writable", store.format_location(kStagingKey)),
            .lane = WorkLane::kArchive},
           [this] {
             return JobAttempt{[this] { discard_stale_staging(); },
                               [this] { job_.schedule_attempt(kStagingCleanupInterval); }};
           }) {}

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
