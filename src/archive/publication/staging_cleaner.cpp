#include "archive/publication/staging_cleaner.h"

namespace obt {

StagingCleaner::StagingCleaner(EventLoop& loop, ProblemRegistry& problems, ObjectStore& store,
                               const StagingProgressStore& progress)
    : store_(store),
      progress_(progress),
      job_(loop, problems,
           {.subject = kStagingKey,
            .action = "discard stale staging",
            .remedy = fmt::format("make {} writable", store.format_location(kStagingKey)),
            .lane = WorkLane::kArchive},
           [this] {
             return JobAttempt{[this] { discard_stale_staging(); },
                               [this] {
                                 is_first_cleanup_ = false;
                                 job_.schedule_attempt(resumable_names_.empty() ? kStagingCleanupInterval
                                                                                : kResumptionTimeout);
                               }};
           }) {}

// A directory store adds suffixes to a staging name.
bool StagingCleaner::is_resumable(const std::string& name) const {
  return std::ranges::any_of(
      resumable_names_, [&](const std::string& prefix) { return (name + ".").starts_with(prefix + "."); });
}

void StagingCleaner::discard_stale_staging() {
  if (!std::exchange(resumable_names_, {}).empty()) listed_names_.clear();  // That listing is too recent.
  for (const std::string& name : progress_.list_staging_names()) {
    if (store_.is_staged_by_process(name)) continue;
    is_first_cleanup_ ? resumable_names_.push_back(name) : progress_.remove_progress(name);
  }
  std::set<std::string> remaining_names;
  for (const std::string& name : store_.list_children(kStagingKey)) {
    if (listed_names_.contains(name) ||
        (store_.is_staged_by_owner(name) && !store_.is_staged_by_process(name) && !is_resumable(name))) {
      store_.discard_staging(name);
    } else {
      remaining_names.insert(name);
    }
  }
  listed_names_ = std::move(remaining_names);
}

}  // namespace obt
