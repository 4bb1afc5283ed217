// Selects the files that `obt prune` and `obt retention` delete. Functions block and throw Error.
#pragma once

#include "archive/files/published_files.h"

namespace obt {

// A file is deleted only if it meets both conditions.
struct RetentionRule {
  std::uint64_t kept_count = 1;  // The newest files of each stream that exist.
  std::optional<WallTime> published_before;
};

// A member's rule counts the complete steps of its history, and at least one. Without a rule, it stays.
struct GroupRetention {
  GroupHistory history;
  std::function<std::optional<RetentionRule>(const TransferStatus& member)> find_rule;
};

struct RetentionTask {
  CatalogStream stream;  // The task ignores the files in it that are members of groups.
  RetentionRule rule;
  std::optional<GroupRetention> group;  // It replaces `stream` and `rule`.
};

// It passes `condition` to PublishedFiles::delete_files(), and does not catch the exception of its
// confirmation, which is no Error. So if another deletion takes a kept file first, the streams of that batch
// are examined again.
using ExpiredFileVisitor =
    std::function<void(std::vector<TransferStatus> files, const DeletionCondition& condition)>;

// No two calls of these functions, or of the visitor, overlap.
struct RetentionOptions {
  std::function<void()> check_cancellation = [] {};  // See PublishedFiles::verify_file().
  // For each damaged file that does not count toward kept_count. Such a file does not expire.
  std::function<void(const TransferStatus&, const std::string& reason)> report_damage = [](auto&&...) {};
  // For each file that has expired, but stays while a pull reads it or its step.
  std::function<void(const TransferStatus&)> report_pulled_file = [](auto&&...) {};
  int thread_count = 1;
};

inline constexpr int kRetentionThreadCount = 32;  // A stream's time is mostly the latency of the store.

// A push expires only behind kept_count files that are complete and whose order is proven. The newest of them
// has just been hashed, and so has each whose last verification has failed. The catalog only proposes files,
// and a stream for which it proposes none costs no request to the store. A batch may have files of several
// streams.
void visit_expired_files(const PublishedFiles& files, std::span<const RetentionTask> tasks,
                         const ExpiredFileVisitor& visitor, const RetentionOptions& options = {});
// The same for each stream that `query` selects, and for the members of groups in them.
void visit_expired_files(const PublishedFiles& files, const CatalogQuery& query, const RetentionRule& rule,
                         const ExpiredFileVisitor& visitor, const RetentionOptions& options = {});
// The same for the members of one group that `query` and `step` select.
void visit_expired_members(const PublishedFiles& files, const std::string& group,
                           const std::optional<StepSelector>& step, const CatalogQuery& query,
                           const RetentionRule& rule, const ExpiredFileVisitor& visitor,
                           const RetentionOptions& options = {});
// The time until the first file expires that only its rule's published_before keeps.
std::optional<Duration> find_next_expiry_delay(const PublishedFiles& files, const RetentionTask& task);

}  // namespace obt
