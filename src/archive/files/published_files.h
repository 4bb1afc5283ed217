// The files that transfers have left in the archive or in an inbox: which still exist, and their deletion.
#pragma once

#include "archive/files/deletion_record.h"
#include "archive/object_store/record_log.h"
#include "archive/status/catalog.h"
#include "format/manifest/restore_path.h"

namespace obt {

// A file is deleted only if it meets both conditions.
struct RetentionRule {
  std::uint64_t kept_count = 1;  // The newest files of each stream that exist.
  std::optional<WallTime> published_before;
};

struct RetentionCallbacks {
  std::function<void()> check_cancellation = [] {};  // See PublishedFiles::verify_file().
  // For each file that does not count toward kept_count. Such a file does not expire.
  std::function<void(const TransferStatus&, const std::string& reason)> report_damage = [](auto&&...) {};
};

struct FilePage : CatalogPage {
  std::size_t absent_count = 0;  // Files that the page omits although no deletion is recorded.
};

// Whether the path of a missing file holds its content, which is then durable. It reads the whole file.
bool confirm_returned_file(ObjectStore& store, const TransferStatus& file);

// Methods block and throw Error. The store decides which files exist, because users may delete them there.
class PublishedFiles {
 public:
  using BatchVisitor = std::function<void(std::vector<TransferStatus>)>;

  PublishedFiles(Catalog& catalog, std::shared_ptr<ObjectStore> store)
      : catalog_(catalog), store_(std::move(store)) {}

  void mark_absent_files(std::span<TransferStatus> files) const;  // Sets is_deleted.
  // Also of those that are too short, or whose path has the file of another push.
  void mark_incomplete_files(std::span<TransferStatus> files) const;
  // The visible, undeleted pushes that got the path of `file` too, as during an unnoticed restore.
  std::vector<TransferStatus> list_other_pushes_at_path(const TransferStatus& file) const;
  // The matches that exist, or with query.is_deleted the others.
  FilePage list_files(CatalogQuery query) const;
  // One for each stream. Throws kNotFound if the newest push of a stream has vanished from the store.
  std::vector<TransferStatus> list_latest_files(const CatalogQuery& query) const;
  std::vector<CatalogStream> list_push_streams() const {
    return catalog_.list_streams({.direction = Direction::kPush});
  }
  // The newest push whose deletion is not recorded. Its is_deleted is set if it has vanished or is missing.
  std::optional<TransferStatus> find_newest_push(const CatalogStream& stream) const;
  std::vector<TransferStatus> list_newest_stored_pushes() const;  // Of each node, the last one that exists.
  // The push that has or had `path`, or else a pending one that may get it. Reads the newest records first.
  std::optional<TransferStatus> find_push(const RestorePath& path) const;
  // Visits the files that are absent although no deletion is recorded.
  void visit_vanished_files(CatalogQuery query, const BatchVisitor& visitor) const;
  // The deleted pushes that have an object at their paths again, as after a restore from a plain copy.
  FilePage list_reappeared_files(CatalogQuery query) const;
  // Unless rule.kept_count is 0, a push expires only after a newer one of its stream has passed
  // verify_file().
  void visit_expired_files(const CatalogQuery& query, const RetentionRule& rule, const BatchVisitor& visitor,
                           const RetentionCallbacks& callbacks = {}) const;
  // Streams the stored bytes, without verifying them. For a directory these are its tar archive's.
  void read_file(const TransferStatus& file, Range range, const ByteSink& sink) const;
  // Hashes the stored bytes. Returns why they are not intact, or an empty string. check_cancellation() is
  // called for each block, and may throw kUnavailable.
  std::string verify_file(const TransferStatus& file, const std::function<void()>& check_cancellation) const;

  // Throws kAlreadyExists if a pending pull reads one of them.
  void delete_files(std::span<const TransferStatus> files) const;
  void delete_unpulled_files(std::vector<TransferStatus>& files) const;  // Erases those from `files` instead.
  // Archive only. On return, each deletion is either in the catalog, or will see the existing restore claims.
  void fence_deletions() const;
  // Archive only. Applies every gateway's deletions to the catalog, and finishes the interrupted ones.
  void finish_deletions() const;
  LogPosition apply_new_deletions() const;  // Only the former. Returns the end of the log.
  // Archive only. `ids` are files that were intact at their paths in `epoch`. Final deletions stay.
  void revoke_restated_deletions(std::vector<TransferId> ids, std::uint64_t epoch) const;

 private:
  using FilePredicate = std::function<bool(const TransferStatus&)>;

  std::map<Sha256Digest, TransferId> list_pulled_files() const;  // With a pull of each.
  DeletionRecord create_deletion_record(std::span<const TransferStatus> files) const;
  void restate_lost_deletions() const;
  void require_unpulled_files(std::span<const TransferStatus> files) const;
  // Visits the matches for which the store contradicts query.is_deleted.
  void visit_contradicted_files(CatalogQuery query, const BatchVisitor& visitor) const;
  // Whether a file of `stream` expires if every kept file is intact. It reads no file.
  bool has_expired_file(const CatalogStream& stream, std::uint64_t kept_count,
                        const FilePredicate& is_deletable) const;
  void visit_expired_stream_files(const CatalogStream& stream, std::uint64_t kept_count,
                                  const FilePredicate& is_deletable, const BatchVisitor& visitor,
                                  const RetentionCallbacks& callbacks) const;
  // Visits batches of existing files by descending sequence number, while `visitor` returns true.
  void visit_stream(const CatalogStream& stream, Catalog::Freshness freshness,
                    const std::function<bool(std::vector<TransferStatus>)>& visitor) const;

  Catalog& catalog_;
  std::shared_ptr<ObjectStore> store_;
  std::shared_ptr<const RecordLog> deletions_ = std::make_shared<RecordLog>(*store_, kDeletionLogKey);
};

}  // namespace obt
