// The final statuses of a node in SQLite. See journal/sqlite-catalog.md.
#pragma once

#include <mutex>

#include "archive/status/catalog_query.h"
#include "base/core/file_system.h"

namespace obt {

struct CatalogRow {
  TransferStatus status;
  bool is_amendment = false;           // It replaces a stored status. Otherwise the stored one is kept.
  std::uint64_t version_1_cursor = 0;  // Clients may still hold it.
  bool ends_loss = false;              // It replaces a stored status that has is_missing set.
};

// One atomic change.
struct CatalogChange {
  std::vector<CatalogRow> rows;
  bool clears_deletions = false;
  std::vector<TransferId> deleted_ids;  // Sets is_deleted, also in statuses that are added later.
  std::vector<TransferId> removed_ids;  // Those of deleted_ids that were not missing. Clears is_missing.
  std::set<TransferId> restated_ids;    // See DeletionRecord::is_restated. They are among deleted_ids.
  std::set<TransferId> returned_ids;    // Clears is_deleted last, if the deletion is only restated.
  std::vector<TransferId> undeleted_ids;
  std::map<std::string, std::uint64_t> positions;  // How far each source of changes has been applied.
};

// The position of this source rises with each deletion of one of the group's members.
inline std::string format_group_deletions_source(const std::string& group) {
  return "group_deletions/" + group;
}

// Methods block, are thread-safe, and throw kMalformedData if the file is corrupt.
class CatalogDatabase {
 public:
  explicit CatalogDatabase(Path path);  // An empty path keeps the database in memory.
  ~CatalogDatabase();

  void apply_change(const CatalogChange& change);

  std::uint64_t read_position(const std::string& source);  // 0 if it was never set.
  CatalogCounts read_counts() { return read_counts({}, "").first; }
  // By query.node_filter and query.stream_prefixes. With the position of `source` in the same transaction.
  std::pair<CatalogCounts, std::uint64_t> read_counts(const CatalogQuery& query, const std::string& source);
  std::optional<TransferStatus> read_status(const TransferId& id);
  bool has_deletion(const TransferId& id);  // It can precede the transfer's row.
  std::optional<TransferStatus> read_by_idempotency_key(const std::string& key);
  // At most query.limit matches, by descending id.
  std::vector<TransferStatus> list_statuses(const CatalogQuery& query);
  // These three cover the visible files that are not deleted.
  std::vector<TransferStatus> list_newest_pushes();  // Of each stream.
  std::vector<CatalogStream> list_streams(CatalogQuery query);
  std::vector<TransferStatus> list_files(const CatalogStream& stream, std::uint64_t before_sequence,
                                         std::size_t limit);  // By descending sequence number.
  GroupListing list_groups(const GroupQuery& query);
  // The published, undeleted members at the last position before `end` that has any, and has `number`.
  std::vector<TransferStatus> list_group_members(const GroupHistory& history, StepPosition end,
                                                 std::optional<std::uint64_t> number);
  // Returns nullopt unless after_cursor is 0 or the cursor of an event.
  std::optional<std::vector<CatalogEvent>> list_events(std::uint64_t after_cursor, std::size_t limit);

 private:
  class Connection;
  struct Reserve;

  template <typename Reader>
  auto run_reader(const Reader& reader);

  void run_write(const std::function<void()>& write);

  const Path path_;
  std::unique_ptr<Reserve> reserve_;  // Null unless path_ names a file.
  const char* vfs_name_ = nullptr;
  std::mutex writer_mutex_;
  std::unique_ptr<Connection> writer_;
  std::mutex pool_mutex_;
  std::vector<std::unique_ptr<Connection>> idle_readers_;
};

}  // namespace obt
