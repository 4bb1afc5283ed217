// Transfers with equal node, direction, state and is_deleted form a category. Each index starts with the
// category and ends with the id, so a query merges one index range for each matching category.
#include "archive/status/catalog_database.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <endian.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ranges>

#include "archive/object_store/record_format.h"
#include "archive/status/catalog_file.h"
#include "archive/status/status_text.h"
#include "base/core/split_mix.h"
#include "base/platform/posix_file_system.h"
#include "custody/store/disk_reserve.h"
#include "custody/store/disk_space.h"

namespace obt {
namespace {

constexpr int kSchemaVersion = 1;
constexpr const char* kSchema = R"(
CREATE TABLE categories (
  category INTEGER PRIMARY KEY, node TEXT COLLATE NOCASE, direction INTEGER, state INTEGER, is_deleted INTEGER,
  row_count INTEGER DEFAULT 0, UNIQUE (node, direction, state, is_deleted));
CREATE TABLE transfers (
  cursor INTEGER PRIMARY KEY, id BLOB UNIQUE, category INTEGER, stream TEXT, sequence INTEGER, file_name TEXT,
  idempotency_key TEXT, status BLOB);
CREATE INDEX by_category ON transfers (category, id);
CREATE INDEX by_stream ON transfers (category, stream, id);
CREATE INDEX by_sequence ON transfers (category, stream, sequence);
CREATE INDEX by_file_name ON transfers (category, file_name, id);
CREATE INDEX by_idempotency_key ON transfers (idempotency_key) WHERE idempotency_key != '';
CREATE TABLE deletions (id BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE positions (source TEXT PRIMARY KEY, position INTEGER) WITHOUT ROWID;
)";
// Catalogs of release 0.3.0 have the same version, but lack these tables. The first change creates them,
// because opening a catalog must not need disk space.
constexpr const char* kRemovalsSchema =
    "CREATE TABLE IF NOT EXISTS removals (id BLOB PRIMARY KEY) WITHOUT ROWID;"
    "CREATE TABLE IF NOT EXISTS restated_deletions (id BLOB PRIMARY KEY) WITHOUT ROWID;";
// The first member creates these tables. group_members has the published members that are not deleted.
constexpr const char* kGroupsSchema = R"(
CREATE TABLE group_members (
  cursor INTEGER PRIMARY KEY, name TEXT, history TEXT, attempt INTEGER, step INTEGER, node TEXT COLLATE NOCASE,
  stream TEXT);
CREATE INDEX by_step ON group_members (name, history, attempt, step);
CREATE TABLE step_completions (cursor INTEGER PRIMARY KEY);
)";
constexpr std::string_view kSelectStatus =
    "SELECT status, is_deleted, cursor, category FROM transfers CROSS JOIN categories USING (category) "
    "WHERE ";

// On a full disk, `rm` and `prune` need a current catalog. The write-ahead log takes up to half of this.
constexpr std::uint64_t kReserveBytes = 8 * kMebibyte;
constexpr int kBusyTimeoutMs = 10'000;
constexpr std::size_t kMaximumIdleReaders = 4;
constexpr int kCursorChecksumBits = 20;
constexpr std::uint64_t kCursorChecksumMask = (1 << kCursorChecksumBits) - 1;

// A cursor is the number of events so far, followed by a checksum of the set of their ids. So two databases
// have the same cursor only if the same events precede it.
std::uint64_t compute_next_cursor(std::uint64_t cursor, const TransferId& id) {
  const std::uint64_t checksum = (cursor + compute_split_mix(id.creation_ms, id.nonce)) & kCursorChecksumMask;
  return (cursor | kCursorChecksumMask) + 1 + checksum;
}

std::uint64_t clamp_to_column(std::uint64_t value) { return std::min<std::uint64_t>(value, INT64_MAX); }

auto translate_errors(const Path& path, const auto& operation) {
  try {
    return operation();
  } catch (const SQLite::Exception& error) {
    const int code = error.getErrorCode();
    if (code == SQLITE_FULL || error.getExtendedErrorCode() == SQLITE_IOERR_SHMSIZE)
      throw Error(ErrorCode::kStorageExhausted, "catalog {}: {}", path.string(), error.what());
    // SQLITE_ERROR and SQLITE_CONSTRAINT mean a damaged schema or index, because the statements are fixed.
    // A damaged header can declare the file read-only.
    const bool is_corrupt =
        code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR ||
        code == SQLITE_CONSTRAINT || error.getExtendedErrorCode() == SQLITE_IOERR_READ ||
        error.getExtendedErrorCode() == SQLITE_IOERR_SHORT_READ ||
        (error.getExtendedErrorCode() == SQLITE_READONLY && access(path.c_str(), W_OK) == 0);
    throw Error(is_corrupt ? ErrorCode::kMalformedData : ErrorCode::kIo, "catalog {}: {}", path.string(),
                error.what());
  }
}

TransferStatus decode_row(const SQLite::Statement& row) {
  const SQLite::Column blob = row.getColumn(0);
  const ByteView record(static_cast<const std::uint8_t*>(blob.getBlob()), blob.getBytes());
  auto status = decode_record<TransferStatus>("of the catalog", record);
  if (status.is_deleted != (row.getColumn(1).getInt() != 0)) {
    throw Error(ErrorCode::kMalformedData,
                "is_deleted of transfer {} differs from its category in the catalog", to_string(status.id));
  }
  return status;
}

const char* select_index(const CatalogQuery& query) {
  if (query.sequence != 0) return "by_sequence";
  if (!query.file_name.empty()) return "by_file_name";
  return query.stream.empty() ? "by_category" : "by_stream";
}

}  // namespace

class CatalogDatabase::Connection {
 public:
  // Resets the statement when it goes out of scope.
  using Rows = std::unique_ptr<SQLite::Statement, void (*)(SQLite::Statement*)>;

  Connection(const Path& path, const char* vfs_name)
      : database(path.empty() ? ":memory:" : path.c_str(),
                 SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE | SQLite::OPEN_NOMUTEX | SQLite::OPEN_URI,
                 kBusyTimeoutMs, vfs_name) {}

  void create_schema() {
    reserve_page_checksums(database);
    // Cursors are assigned here. Rows that a power loss undid could return in another order.
    database.exec("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -16000");
    const int version = database.execAndGet("PRAGMA user_version");
    if (version != 0 && version != kSchemaVersion) {
      throw Error(ErrorCode::kMalformedData, "catalog {} has format version {}; this program reads {}",
                  database.getFilename(), version, kSchemaVersion);
    }
    if (version == 0) {
      database.exec(fmt::format("BEGIN; {} {} PRAGMA user_version = {}; COMMIT", kSchema, kRemovalsSchema,
                                kSchemaVersion));
    }
  }

  Rows select_rows(const std::string& sql, const auto&... values) {
    Rows rows(&statements_.try_emplace(sql, database, sql).first->second,
              [](SQLite::Statement* statement) { statement->tryReset(); });
    [[maybe_unused]] int index = 0;
    (bind_value(*rows, ++index, values), ...);
    return rows;
  }

  void execute_statement(const std::string& sql, const auto&... values) {
    select_rows(sql, values...)->exec();
  }

  // 0 if there is no row.
  std::uint64_t select_integer(const std::string& sql, const auto&... values) {
    const Rows rows = select_rows(sql, values...);
    return rows->executeStep() ? rows->getColumn(0).getInt64() : 0;
  }

  Rows select_statuses(std::string_view condition, const auto&... values) {
    return select_rows(fmt::format("{}{}", kSelectStatus, condition), values...);
  }

  std::optional<TransferStatus> select_status(std::string_view condition, const auto&... values) {
    const Rows rows = select_statuses(condition, values...);
    return rows->executeStep() ? std::optional(decode_row(*rows)) : std::nullopt;
  }

  // From each category to its node's name.
  std::map<std::uint64_t, std::string> select_categories(const CatalogQuery& query) {
    const Rows rows = select_rows(
        "SELECT category, node, direction, state, is_deleted FROM categories "
        "WHERE row_count > 0 AND (?1 = '' OR node = ?1)",
        query.node_name);
    std::map<std::uint64_t, std::string> categories;
    while (rows->executeStep()) {
      const auto direction = static_cast<Direction>(rows->getColumn(2).getInt());
      const auto state = static_cast<TransferState>(rows->getColumn(3).getInt());
      const bool is_deleted = rows->getColumn(4).getInt() != 0;
      if (query.direction.value_or(direction) == direction && query.is_deleted != !is_deleted &&
          (query.states.empty() || query.states.contains(state)) &&
          (!query.node_filter || query.node_filter(rows->getColumn(1).getString()))) {
        categories[rows->getColumn(0).getInt64()] = rows->getColumn(1).getString();
      }
    }
    return categories;
  }

  std::uint64_t count_covered_rows(std::uint64_t category, std::vector<std::string> stream_prefixes) {
    std::ranges::sort(stream_prefixes);
    std::uint64_t row_count = 0;
    const std::string* counted_prefix = nullptr;
    for (const std::string& prefix : stream_prefixes) {
      if (counted_prefix != nullptr && prefix.starts_with(*counted_prefix)) continue;
      counted_prefix = &prefix;
      row_count += select_integer(
          "SELECT count(*) FROM transfers INDEXED BY by_stream WHERE category = ? AND stream >= ? AND stream "
          "< ?",
          category, prefix, prefix + '\xff');  // No UTF-8 text has that byte.
    }
    return row_count;
  }

  // Adds the category's matches to cursors_by_id, which keeps the query.limit highest ids.
  void merge_matches(std::uint64_t category, const CatalogQuery& query,
                     std::map<std::string, std::uint64_t>& cursors_by_id) {
    const std::string sql = fmt::format(
        "SELECT id, cursor, {} FROM transfers INDEXED BY {} WHERE category = ?1 {} {} {} AND id < ?5 "
        "ORDER BY id DESC",
        query.stream_prefixes.empty() ? "?2" : "stream",  // Without that column, the index covers the query.
        select_index(query), query.stream.empty() ? "" : "AND stream = ?2",
        query.sequence == 0 ? "" : "AND sequence = ?3", query.file_name.empty() ? "" : "AND file_name = ?4");
    const Rows rows = select_rows(sql, category, query.stream, query.sequence, query.file_name,
                                  query.before.value_or(TransferId{UINT64_MAX, UINT64_MAX}));
    while (rows->executeStep()) {
      std::string id = rows->getColumn(0).getString();
      const bool is_full = cursors_by_id.size() == query.limit;
      if (is_full && id < cursors_by_id.begin()->first) return;
      if (!query.matches_stream(rows->getColumn(2).getString())) continue;
      if (is_full) cursors_by_id.erase(cursors_by_id.begin());
      cursors_by_id.emplace(std::move(id), rows->getColumn(1).getInt64());
    }
  }

  // Like merge_matches(), for the rows that contain the text of query.search.
  void merge_text_matches(const CatalogQuery& query, std::map<std::string, std::uint64_t>& cursors_by_id) {
    const Rows rows = select_rows(
        "SELECT id, cursor FROM transfers NOT INDEXED WHERE cursor > (SELECT max(cursor) FROM transfers) - "
        "?1 "
        "AND id < ?3 AND (instr(lower(file_name), ?2) OR instr(lower(stream), ?2)) ORDER BY id DESC",
        kSearchedFinalCount << kCursorChecksumBits, query.search->text,
        query.before.value_or(TransferId{UINT64_MAX, UINT64_MAX}));
    for (std::size_t count = 0; count < query.limit && rows->executeStep();) {
      const std::uint64_t cursor = rows->getColumn(1).getInt64();
      const std::optional<TransferStatus> status = select_status("cursor = ?", cursor);
      if (!status || !matches_query(*status, query)) continue;
      cursors_by_id.emplace(rows->getColumn(0).getString(), cursor);
      ++count;
    }
    while (cursors_by_id.size() > query.limit) cursors_by_id.erase(cursors_by_id.begin());
  }

  void apply_change(const CatalogChange& change) {
    SQLite::Transaction transaction(database);
    if (!has_added_tables()) database.exec(kRemovalsSchema);
    row_count_changes_.clear();
    last_cursor_ = select_integer("SELECT max(cursor) FROM transfers");
    for (const CatalogRow& row : change.rows) write_row(row);
    if (change.clears_deletions) clear_deletions();
    for (const TransferId& id : change.removed_ids)
      execute_statement("INSERT OR IGNORE INTO removals VALUES (?)", id);
    for (const TransferId& id : change.deleted_ids) set_deleted(id, true);
    for (const TransferId& id : change.restated_ids)
      execute_statement("INSERT OR IGNORE INTO restated_deletions VALUES (?)", id);
    for (const TransferId& id : change.returned_ids) {
      if (select_integer("SELECT 1 FROM restated_deletions WHERE id = ?", id) == 0) continue;
      set_deleted(id, false);
      execute_statement("DELETE FROM removals WHERE id = ?", id);  // The store may lose the file again.
    }
    for (const TransferId& id : change.undeleted_ids) set_deleted(id, false);
    for (const auto& [category, difference] : row_count_changes_)
      execute_statement("UPDATE categories SET row_count = row_count + ? WHERE category = ?", difference,
                        category);
    for (const auto& [source, position] : change.positions)
      execute_statement("REPLACE INTO positions VALUES (?, ?)", source, position);
    transaction.commit();
  }

  bool has_added_tables() {  // Those of kRemovalsSchema.
    return select_integer("SELECT 1 FROM sqlite_master WHERE name = 'restated_deletions'") != 0;
  }

  bool has_group_tables() {
    return select_integer("SELECT 1 FROM sqlite_master WHERE name = 'step_completions'") != 0;
  }

  std::vector<TransferStatus> select_group_members(const GroupHistory& history, StepPosition position) {
    const Rows rows = select_statuses(
        "cursor IN (SELECT cursor FROM group_members WHERE name = ? AND history = ? AND attempt = ? AND step "
        "= ?)",
        history.group, history.id, position.attempt, position.number);
    std::vector<TransferStatus> members;
    while (rows->executeStep()) members.push_back(decode_row(*rows));
    return members;
  }

  SQLite::Database database;

  bool has_deletion(const TransferId& id) {
    return select_integer("SELECT 1 FROM deletions WHERE id = ?", id) != 0;
  }

 private:
  static void bind_value(SQLite::Statement& statement, int index, const std::string& text) {
    statement.bind(index, text);
  }
  static void bind_value(SQLite::Statement& statement, int index, const Bytes& bytes) {
    statement.bind(index, bytes.data(), static_cast<int>(bytes.size()));
  }
  static void bind_value(SQLite::Statement& statement, int index, const TransferId& id) {
    const std::array<std::uint64_t, 2> sort_key{htobe64(id.creation_ms), htobe64(id.nonce)};
    statement.bind(index, sort_key.data(), sizeof sort_key);
  }
  static void bind_value(SQLite::Statement& statement, int index, auto number) {
    statement.bind(index, static_cast<std::int64_t>(number));
  }

  std::uint64_t ensure_category(const TransferStatus& status) {
    const auto select_category = [&](const std::string& sql) {
      return select_integer(sql, status.node_name, status.direction, get_reported_state(status),
                            status.is_deleted);
    };
    const std::uint64_t category = select_category(
        "SELECT category FROM categories WHERE node = ? AND direction = ? AND state = ? AND is_deleted = ?");
    if (category != 0) return category;
    return select_category(
        "INSERT INTO categories (node, direction, state, is_deleted) VALUES (?, ?, ?, ?) RETURNING category");
  }

  void set_deleted(const TransferId& id, bool is_deleted) {
    execute_statement("DELETE FROM restated_deletions WHERE id = ?", id);
    execute_statement(
        is_deleted ? "INSERT OR IGNORE INTO deletions VALUES (?)" : "DELETE FROM deletions WHERE id = ?", id);
    if (auto status = select_status("id = ?", id)) write_row({*std::move(status), /*is_amendment=*/true});
  }

  void clear_deletions() {
    execute_statement("DELETE FROM deletions");
    execute_statement("DELETE FROM removals");
    execute_statement("DELETE FROM restated_deletions");
    for (const auto& [category, node_name] : select_categories({.is_deleted = true})) {
      while (auto status = select_status("category = ?", category))
        write_row({*std::move(status), /*is_amendment=*/true});
    }
  }

  bool has_stored_state(std::uint64_t cursor, TransferState state) {
    return select_integer(
               "SELECT 1 FROM transfers JOIN categories USING (category) WHERE cursor = ? AND state = ?",
               cursor, state) != 0;
  }

  // A log has a publication after an abandonment only if a restore had lost the record of that file.
  bool is_loss_ended(const CatalogRow& row, std::uint64_t cursor) {
    return row.ends_loss && (has_stored_state(cursor, TransferState::kFailed) ||
                             has_stored_state(cursor, TransferState::kQueued) ||
                             (row.status.state == TransferState::kVisible && !has_deletion(row.status.id) &&
                              has_stored_state(cursor, TransferState::kAbandoned)));
  }

  // Whether the step of `status` is complete with it, and was not before.
  bool completes_step(const TransferStatus& status, const GroupMember& label) {
    if (select_integer(
            "SELECT count(*) FROM group_members WHERE name = ? AND history = ? AND attempt = ? AND step = ?",
            label.group, label.history_id, label.attempt, label.step) < label.rank_count)
      return false;
    const auto has_same_rank = [&](const TransferStatus& member) {
      return member.id != status.id && find_group_member(member)->rank == label.rank;
    };
    return std::ranges::any_of(
        split_by_run(select_group_members({label.group, label.history_id}, {label.attempt, label.step})),
        [&](const GroupStep& step) {
          return step.get_label().run_id == label.run_id && step.get_state() == StepState::kComplete &&
                 std::ranges::none_of(step.members, has_same_rank);
        });
  }

  void index_group_member(const TransferStatus& status, std::uint64_t cursor, bool is_new_event) {
    const GroupMember* label = find_group_member(status);
    if (label == nullptr) return;
    if (!has_group_tables()) database.exec(kGroupsSchema);
    if (status.is_deleted) {
      execute_statement(
          "INSERT INTO positions VALUES (?, 1) ON CONFLICT DO UPDATE SET position = position + 1",
          format_group_deletions_source(label->group));
    }
    if (status.state != TransferState::kVisible || status.is_deleted)
      return execute_statement("DELETE FROM group_members WHERE cursor = ?", cursor);
    execute_statement("REPLACE INTO group_members VALUES (?, ?, ?, ?, ?, ?, ?)", cursor, label->group,
                      label->history_id, label->attempt, label->step, status.node_name, status.stream);
    if (is_new_event && completes_step(status, *label))
      execute_statement("REPLACE INTO step_completions VALUES (?)", cursor);
  }

  void write_row(CatalogRow row) {
    TransferStatus& status = row.status;
    std::uint64_t cursor = select_integer("SELECT cursor FROM transfers WHERE id = ?", status.id);
    const bool is_new_event = cursor == 0;
    if (is_new_event) {
      last_cursor_ = cursor = row.version_1_cursor > last_cursor_
                                  ? row.version_1_cursor
                                  : compute_next_cursor(last_cursor_, status.id);
    } else if (row.is_amendment || is_loss_ended(row, cursor)) {
      --row_count_changes_[select_integer("SELECT category FROM transfers WHERE cursor = ?", cursor)];
    } else {
      return;
    }
    status.is_deleted = has_deletion(status.id);
    // No publication log records that a missing file has returned, but the record of its removal proves that.
    if (status.is_missing && select_integer("SELECT 1 FROM removals WHERE id = ?", status.id) != 0)
      status = copy_with_missing_flag(std::move(status), false);
    if (status.is_missing && status.is_deleted) status = copy_with_missing_flag(std::move(status), true);
    const std::uint64_t category = ensure_category(status);
    ++row_count_changes_[category];
    execute_statement("REPLACE INTO transfers VALUES (?, ?, ?, ?, ?, ?, ?, ?)", cursor, status.id, category,
                      status.stream, status.sequence, get_file_name(status),
                      holds_idempotency_key(status) ? status.idempotency_key : "", encode_record(status));
    index_group_member(status, cursor, is_new_event);
  }

  std::unordered_map<std::string, SQLite::Statement> statements_;
  std::map<std::uint64_t, std::int64_t> row_count_changes_;
  std::uint64_t last_cursor_ = 0;
};

struct CatalogDatabase::Reserve {
  explicit Reserve(const Path& database_path)
      : file_system({.private_directory = database_path.parent_path()}),
        file(file_system, Path(database_path).replace_extension("reserve")) {}

  PosixFileSystem file_system;
  DiskReserve file;
};

CatalogDatabase::CatalogDatabase(Path path) : path_(std::move(path)) {
  // Another user who could open it could lock it. SQLite gives -wal and -shm this mode, and reports any
  // error.
  if (!path_.empty() && !path_.native().starts_with("file:")) {
    mknod(path_.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
    reserve_ = std::make_unique<Reserve>(path_);
  }
  const auto open_writer = [this](WalIndexStorage index_storage) {
    run_write([&] {
      writer_.reset();
      vfs_name_ = prepare_catalog_file(path_, index_storage);
      writer_ = std::make_unique<Connection>(path_, vfs_name_);
      writer_->create_schema();
    });
  };
  try {
    open_writer(WalIndexStorage::kFile);
  } catch (const Error& error) {
    // A clean stop deletes the index's file, and the reserve is spent, or absent as in release 0.3.0.
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    open_writer(WalIndexStorage::kMemory);
  }
}

CatalogDatabase::~CatalogDatabase() = default;

void CatalogDatabase::apply_change(const CatalogChange& change) {
  const std::scoped_lock lock(writer_mutex_);
  run_write([&] { writer_->apply_change(change); });
}

void CatalogDatabase::run_write(const std::function<void()>& write) {
  if (!reserve_) return translate_errors(path_, write);
  reserve_->file.resize_file(kReserveBytes, kJournalHeadroomBytes);
  reserve_->file.run_write([&] { translate_errors(path_, write); });
}

template <typename Reader>
auto CatalogDatabase::run_reader(const Reader& reader) {
  return translate_errors(path_, [&] {
    if (path_.empty()) {
      const std::scoped_lock lock(writer_mutex_);
      return reader(*writer_);
    }
    std::unique_lock lock(pool_mutex_);
    if (idle_readers_.empty()) idle_readers_.push_back(std::make_unique<Connection>(path_, vfs_name_));
    std::unique_ptr<Connection> connection = std::move(idle_readers_.back());
    idle_readers_.pop_back();
    lock.unlock();
    connection->execute_statement("BEGIN");
    auto result = reader(*connection);
    connection->execute_statement("COMMIT");
    lock.lock();
    if (idle_readers_.size() < kMaximumIdleReaders) idle_readers_.push_back(std::move(connection));
    return result;
  });
}

std::uint64_t CatalogDatabase::read_position(const std::string& source) {
  return run_reader([&](Connection& connection) {
    return connection.select_integer("SELECT position FROM positions WHERE source = ?", source);
  });
}

std::pair<CatalogCounts, std::uint64_t> CatalogDatabase::read_counts(const CatalogQuery& query,
                                                                     const std::string& source) {
  return run_reader([&](Connection& connection) {
    CatalogCounts counts;
    const auto rows =
        connection.select_rows("SELECT state, row_count, is_deleted, node, category FROM categories");
    while (rows->executeStep()) {
      if (query.node_filter && !query.node_filter(rows->getColumn(3).getString())) continue;
      const auto state = static_cast<TransferState>(rows->getColumn(0).getInt());
      const std::uint64_t row_count =
          query.stream_prefixes.empty()
              ? rows->getColumn(1).getInt64()
              : connection.count_covered_rows(rows->getColumn(4).getInt64(), query.stream_prefixes);
      counts.by_state[state] += row_count;
      if (state == TransferState::kVisible && rows->getColumn(2).getInt() != 0)
        counts.deleted_count += row_count;
    }
    return std::pair(counts,
                     connection.select_integer("SELECT position FROM positions WHERE source = ?", source));
  });
}

std::optional<TransferStatus> CatalogDatabase::read_status(const TransferId& id) {
  return run_reader([&](Connection& connection) { return connection.select_status("id = ?", id); });
}

bool CatalogDatabase::has_deletion(const TransferId& id) {
  return run_reader([&](Connection& connection) { return connection.has_deletion(id); });
}

std::optional<TransferStatus> CatalogDatabase::read_by_idempotency_key(const std::string& key) {
  return run_reader([&](Connection& connection) {
    return connection.select_status("idempotency_key = ? AND idempotency_key != '' ORDER BY cursor DESC",
                                    key);
  });
}

std::vector<TransferStatus> CatalogDatabase::list_statuses(const CatalogQuery& query) {
  OBT_CHECK(query.limit > 0);
  return run_reader([&](Connection& connection) {
    std::map<std::string, std::uint64_t> cursors_by_id;
    for (const auto& [category, node_name] : connection.select_categories(query)) {
      if (!query.search || std::ranges::count(std::views::values(query.search->nodes), node_name) > 0)
        connection.merge_matches(category, query, cursors_by_id);
    }
    if (query.search) connection.merge_text_matches(query, cursors_by_id);
    std::vector<TransferStatus> statuses;
    statuses.reserve(cursors_by_id.size());
    for (auto match = cursors_by_id.rbegin(); match != cursors_by_id.rend(); ++match) {
      std::optional<TransferStatus> status = connection.select_status("cursor = ?", match->second);
      if (!status)
        throw Error(ErrorCode::kMalformedData, "catalog {} lacks row {}", path_.string(), match->second);
      statuses.push_back(*std::move(status));
    }
    return statuses;
  });
}

std::vector<TransferStatus> CatalogDatabase::list_newest_pushes() {
  const CatalogQuery query{
      .direction = Direction::kPush, .states = {TransferState::kVisible}, .is_deleted = false};
  return run_reader([&](Connection& connection) {
    std::vector<TransferStatus> pushes;
    for (const auto& [category, node_name] : connection.select_categories(query)) {
      // Each query seeks the last entry of the preceding stream in the index by_sequence.
      auto push = connection.select_status("category = ? ORDER BY stream DESC, sequence DESC", category);
      while (push) {
        const std::string stream = push->stream;
        if (!is_supply_stream(stream)) pushes.push_back(*std::move(push));
        push = connection.select_status("category = ? AND stream < ? ORDER BY stream DESC, sequence DESC",
                                        category, stream);
      }
    }
    return pushes;
  });
}

std::vector<CatalogStream> CatalogDatabase::list_streams(CatalogQuery query) {
  query.states = {TransferState::kVisible};
  query.is_deleted = false;
  return run_reader([&](Connection& connection) {
    std::vector<CatalogStream> streams;
    for (const auto& [category, node_name] : connection.select_categories(query)) {
      CatalogStream stream{node_name, query.direction.value(), query.stream};
      if (!query.stream.empty()) streams.push_back(stream);
      while (query.stream.empty()) {
        const auto rows = connection.select_rows(
            "SELECT stream FROM transfers WHERE category = ? AND stream > ? ORDER BY stream", category,
            stream.name);
        if (!rows->executeStep()) break;
        stream.name = rows->getColumn(0).getString();
        streams.push_back(stream);
      }
    }
    return streams;
  });
}

std::vector<TransferStatus> CatalogDatabase::list_files(const CatalogStream& stream,
                                                        std::uint64_t before_sequence, std::size_t limit) {
  const CatalogQuery query{.node_name = stream.node_name,
                           .direction = stream.direction,
                           .states = {TransferState::kVisible},
                           .is_deleted = false};
  return run_reader([&](Connection& connection) {
    std::vector<TransferStatus> statuses;
    for (const auto& [category, node_name] : connection.select_categories(query)) {
      const auto rows = connection.select_statuses(
          "category = ? AND stream = ? AND sequence > 0 AND sequence < ? ORDER BY sequence DESC", category,
          stream.name, clamp_to_column(before_sequence));
      while (statuses.size() < limit && rows->executeStep()) {
        TransferStatus status = decode_row(*rows);
        if (matches_node_spelling(status, stream.node_name)) statuses.push_back(std::move(status));
      }
    }
    return statuses;
  });
}

GroupListing CatalogDatabase::list_groups(const GroupQuery& query) {
  return run_reader([&](Connection& connection) {
    GroupListing listing{.last_cursor = query.after_cursor};
    if (!connection.has_group_tables()) return listing;
    const auto rows = connection.select_rows(
        fmt::format("SELECT name, history, max(cursor) FROM (SELECT name, history, cursor FROM group_members "
                    "WHERE {} AND (?2 = '' OR node = ?2) AND (?3 = '' OR stream = ?3) AND cursor > ?4 "
                    "ORDER BY cursor DESC LIMIT ?5) GROUP BY name, history ORDER BY 3 DESC",
                    query.group.empty() ? "?1 = ''" : "name = ?1"),
        query.group, query.node_name, query.stream, query.after_cursor, query.member_limit);
    while (rows->executeStep()) {
      listing.histories.push_back({rows->getColumn(0).getString(), rows->getColumn(1).getString()});
      listing.last_cursor = std::max<std::uint64_t>(listing.last_cursor, rows->getColumn(2).getInt64());
    }
    return listing;
  });
}

std::vector<TransferStatus> CatalogDatabase::list_group_members(const GroupHistory& history, StepPosition end,
                                                                std::optional<std::uint64_t> number) {
  return run_reader([&](Connection& connection) -> std::vector<TransferStatus> {
    if (!connection.has_group_tables()) return {};
    const auto rows = connection.select_rows(
        "SELECT attempt, step FROM group_members WHERE name = ?1 AND history = ?2 AND (attempt, step) < (?3, "
        "?4) "
        "AND (?5 OR step = ?6) ORDER BY attempt DESC, step DESC LIMIT 1",
        history.group, history.id, end.attempt, end.number, !number, number.value_or(0));
    if (!rows->executeStep()) return {};
    return connection.select_group_members(history,
                                           {static_cast<std::uint64_t>(rows->getColumn(0).getInt64()),
                                            static_cast<std::uint64_t>(rows->getColumn(1).getInt64())});
  });
}

std::optional<std::vector<CatalogEvent>> CatalogDatabase::list_events(std::uint64_t after_cursor,
                                                                      std::size_t limit) {
  return run_reader([&](Connection& connection) -> std::optional<std::vector<CatalogEvent>> {
    if (connection.select_integer("SELECT cursor FROM transfers WHERE cursor = ?", after_cursor) !=
        after_cursor)
      return std::nullopt;
    std::vector<CatalogEvent> events;
    const auto rows = connection.select_statuses("cursor > ? ORDER BY cursor LIMIT ?", after_cursor,
                                                 clamp_to_column(limit));
    while (rows->executeStep())
      events.push_back({static_cast<std::uint64_t>(rows->getColumn(2).getInt64()), decode_row(*rows)});
    for (CatalogEvent& event : events) {
      event.completes_step =
          find_group_member(event.status) != nullptr && connection.has_group_tables() &&
          connection.select_integer("SELECT 1 FROM step_completions WHERE cursor = ?", event.cursor) != 0;
    }
    return events;
  });
}

}  // namespace obt
