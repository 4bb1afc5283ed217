// Selects the files that `obt prune` deletes.
#pragma once

#include "archive/files/published_files.h"

namespace obt {

// A file is deleted only if it meets both conditions.
struct RetentionRule {
  std::uint64_t kept_count = 1;  // The newest files of each stream that exist.
  std::optional<WallTime> published_before;
};

struct RetentionCallbacks {
  std::function<void()> check_cancellation = [] {};  // See PublishedFiles::verify_file().
  // For each damaged file that does not count toward kept_count. Such a file does not expire.
  std::function<void(const TransferStatus&, const std::string& reason)> report_damage = [](auto&&...) {};
};

// A push expires only behind rule.kept_count files that are complete and whose order is proven, the first of
// which has passed verify_file(). Blocks and throws Error.
void visit_expired_files(const PublishedFiles& files, const CatalogQuery& query, const RetentionRule& rule,
                         const PublishedFiles::BatchVisitor& visitor,
                         const RetentionCallbacks& callbacks = {});

}  // namespace obt
