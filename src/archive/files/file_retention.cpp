#include "archive/files/file_retention.h"

#include "archive/status/status_text.h"

namespace obt {
namespace {

// The publishing node's clock may have been behind.
bool is_older_than(const TransferStatus& file, WallTime time) {
  return std::max(file.final_time.value_or(WallTime()), get_creation_time(file.id)) < time;
}

// Both scans accept an outdated catalog, which keeps more files, never fewer.
struct RetentionScan {
  const PublishedFiles& files;
  const RetentionRule& rule;
  const RetentionCallbacks& callbacks;
  PulledFiles pulled_files = files.list_pulled_files();

  bool is_deletable(const TransferStatus& file) const {
    const auto is_old = [&](const TransferStatus& push) {
      return is_older_than(push, *rule.published_before);
    };
    return !is_pulled(file, pulled_files) &&
           (!rule.published_before ||
            (is_old(file) && std::ranges::all_of(files.list_other_pushes_at_path(file), is_old)));
  }

  // Whether a file of `stream` expires if every kept file is intact. It reads no file.
  bool has_expired_file(const CatalogStream& stream) const {
    std::uint64_t kept_count = 0;
    bool is_found = false;
    files.visit_stream(stream, Catalog::Freshness::kAny, [&](const std::vector<TransferStatus>& batch) {
      for (const TransferStatus& file : batch) {
        is_found = is_found || (kept_count >= rule.kept_count && is_deletable(file));
        if (!file.is_order_unproven) ++kept_count;
      }
      return !is_found;
    });
    return is_found;
  }

  // A damaged file must not displace an intact one. Returns whether `file` is intact, and reports its damage.
  bool check_kept_file(TransferStatus file, bool is_incomplete, bool should_hash) const {
    if (!is_incomplete && !should_hash) return true;
    const std::string reason = is_incomplete
                                   ? fmt::format("it has fewer than {} bytes, or the content of another push",
                                                 file.content->size_bytes)
                                   : files.verify_file(file, callbacks.check_cancellation);
    files.mark_absent_files({&file, 1});  // It may have been deleted during the read.
    if (!reason.empty() && !file.is_deleted) callbacks.report_damage(file, reason);
    return reason.empty() && !file.is_deleted;
  }

  void visit_expired_files(const CatalogStream& stream, const PublishedFiles::BatchVisitor& visitor) const {
    std::uint64_t kept_count = 0;
    const bool is_archive = stream.direction == Direction::kPush;  // Jobs may edit an inbox's files.
    files.visit_stream(stream, Catalog::Freshness::kAny, [&](std::vector<TransferStatus> batch) {
      std::vector<TransferStatus> expired_files;
      std::set<std::string> keys;  // Two pushes at one path count as one file.
      std::vector<TransferStatus> checked_files = batch;
      if (is_archive && kept_count < rule.kept_count) files.mark_incomplete_files(checked_files);
      for (std::size_t index = 0; index < batch.size(); ++index) {
        TransferStatus& file = batch[index];
        if (kept_count < rule.kept_count) {
          // A file of unproven order may be older than those with lower sequence numbers.
          if (!file.is_order_unproven &&
              (!is_archive || check_kept_file(file, checked_files[index].is_deleted, kept_count == 0)) &&
              keys.insert(format_file_key(file)).second)
            ++kept_count;
        } else if (keys.insert(format_file_key(file)).second && is_deletable(file)) {
          for (TransferStatus& push : files.list_other_pushes_at_path(file)) {
            if (push.content->sha256 == file.content->sha256) expired_files.push_back(std::move(push));
          }
          expired_files.push_back(std::move(file));
        }
      }
      if (!expired_files.empty()) visitor(std::move(expired_files));
      return true;
    });
  }
};

}  // namespace

void visit_expired_files(const PublishedFiles& files, const CatalogQuery& query, const RetentionRule& rule,
                         const PublishedFiles::BatchVisitor& visitor, const RetentionCallbacks& callbacks) {
  const RetentionScan scan{files, rule, callbacks};
  std::optional<Error> first_error;
  for (const CatalogStream& stream : files.list_streams(query)) {
    try {
      if (scan.has_expired_file(stream)) scan.visit_expired_files(stream, visitor);
    } catch (const Error& error) {
      // A store can fail each request for one damaged object like an outage.
      if (error.get_code() != ErrorCode::kUnavailable) throw;
      callbacks.check_cancellation();
      if (!first_error) first_error = error;
    }
  }
  if (first_error) throw Error(*first_error);
}

}  // namespace obt
