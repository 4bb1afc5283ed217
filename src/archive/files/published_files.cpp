#include "archive/files/published_files.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "archive/files/catalog_indexer.h"
#include "archive/files/closed_logs.h"
#include "archive/files/directory_members.h"
#include "archive/files/slice_verification.h"
#include "archive/publication/publication_log.h"
#include "archive/shards/shard_records.h"
#include "archive/status/status_text.h"
#include "base/config/text_values.h"
#include "base/core/deferred_error.h"
#include "format/content/chunk_pipeline.h"
#include "format/manifest/base_file.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumBatchSize = 1000;
constexpr std::size_t kMaximumPageSize = 16'384;
constexpr std::size_t kMaximumSkippedFileCount = 32;  // It bounds the store requests of a metrics request.
// An empty record for each push whose last verification has failed, by its id.
constexpr const char* kFailedVerificationsKey = "failed_verifications";
constexpr std::size_t kMaximumPushesPerSequence = 4;  // Each unnoticed restore can add one.

// Advances `query` to the following page. A resent base is a transfer, but no published file: only
// BaseCollector may remove it, and that is not recorded.
CatalogPage read_next_page(const Catalog& catalog, CatalogQuery& query) {
  CatalogPage page = catalog.list_statuses(query);
  if (page.is_truncated) query.before = page.statuses.front().id;
  std::erase_if(page.statuses, [&](const TransferStatus& status) {
    return is_supply_stream(status.stream) || is_delivered_prefix(status) ||
           !matches_node_spelling(status, query.node_name);
  });
  return page;
}

std::optional<TransferStatus> find_newest_missing_file(const Catalog& catalog, const CatalogStream& stream) {
  std::optional<TransferStatus> newest;
  const auto visit_file = [&](const TransferStatus& file) {
    if (file.is_missing && matches_node_spelling(file, stream.node_name) &&
        file.sequence > (newest ? newest->sequence : 0))
      newest = file;
  };
  const CatalogQuery query{.node_name = stream.node_name,
                           .direction = stream.direction,
                           .stream = stream.name,
                           .states = {TransferState::kFailed},
                           .limit = kMaximumBatchSize};
  if (catalog.get_missing_count() > 0) catalog.visit_statuses(visit_file, query);
  std::ranges::for_each(catalog.list_unmirrored_pushes(query), visit_file);
  return newest;
}

// Whether a known push of pending_push's stream can get `sequence`. The numbers continue those of both the
// node's name and its id.
bool can_reach_sequence(const Catalog& catalog, const TransferStatus& pending_push, std::uint64_t sequence) {
  std::uint64_t last_sequence = 0;
  std::uint64_t unnumbered_count = 0;
  const auto add_pushes = [&](const std::string& node_name) {
    CatalogPage page = catalog.list_statuses({.node_name = node_name,
                                              .direction = Direction::kPush,
                                              .stream = pending_push.stream,
                                              .limit = kMaximumBatchSize});
    std::erase_if(page.statuses, [&](const TransferStatus& push) {
      return node_name != pending_push.node_name && push.orbital_node != pending_push.orbital_node;
    });
    for (const TransferStatus& push : page.statuses) last_sequence = std::max(last_sequence, push.sequence);
    const std::uint64_t count =
        std::ranges::count(page.statuses, std::uint64_t{0}, &TransferStatus::sequence);
    unnumbered_count += count;
    return count == kMaximumBatchSize || sequence <= last_sequence + unnumbered_count;
  };
  return add_pushes(pending_push.node_name) ||
         std::ranges::any_of(
             catalog.list_streams({.direction = Direction::kPush, .stream = pending_push.stream}),
             [&](const CatalogStream& stream) {
               return stream.node_name != pending_push.node_name && add_pushes(stream.node_name);
             });
}

}  // namespace

std::vector<TransferStatus> PublishedFiles::list_other_pushes_at_path(const TransferStatus& file) const {
  if (file.direction != Direction::kPush || file.sequence == 0) return {};
  std::vector<TransferStatus> pushes =
      catalog_.list_files({file.node_name, Direction::kPush, file.stream}, file.sequence + 1,
                          kMaximumPushesPerSequence, Catalog::Freshness::kAny);
  std::erase_if(pushes, [&](const TransferStatus& push) {
    return push.id == file.id || push.sequence != file.sequence || push.name != file.name ||
           push.is_missing || push.is_deleted;
  });
  return pushes;
}

void PublishedFiles::mark_absent_files(std::span<TransferStatus> files) const {
  std::vector<std::string> keys;
  keys.reserve(files.size());
  for (const TransferStatus& file : files) keys.push_back(format_file_key(file));
  const std::set<std::string> absent_keys = store_->find_absent_objects({keys.begin(), keys.end()});
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (absent_keys.contains(keys[index])) files[index].is_deleted = true;
  }
}

FilePage PublishedFiles::list_files(CatalogQuery query) const {
  const bool is_deleted = query.is_deleted.value_or(false);
  query.is_deleted = is_deleted ? std::nullopt : std::optional(false);
  const std::size_t limit = query.limit;
  query.limit = std::min(limit, kMaximumPageSize) + 1;
  // Another gateway may have abandoned a missing file. The listing itself does not need that record.
  if (query.direction == Direction::kPush &&
      catalog_.get_missing_count() + catalog_.get_unmirrored_count() > 0)
    DeferredError().run_step([this] { apply_new_deletions(); });
  FilePage result;
  std::size_t skipped_count = 0;
  for (bool has_more = true; has_more && !result.is_truncated;) {
    CatalogPage page = read_next_page(catalog_, query);
    has_more = page.is_truncated;
    query.limit = std::min(2 * query.limit, kMaximumPageSize);
    mark_absent_files(page.statuses);
    if (query.direction == Direction::kPush &&
        std::ranges::any_of(page.statuses, &TransferStatus::is_deleted))
      apply_new_deletions();  // Those of another gateway must not count as vanished.
    for (auto file = page.statuses.rbegin(); file != page.statuses.rend(); ++file) {
      if (file->is_deleted && !is_deleted && !catalog_.read_status(file->id).value_or(*file).is_deleted)
        ++skipped_count;
      if (file->is_deleted != is_deleted) continue;
      result.is_truncated = result.statuses.size() == limit;
      if (result.is_truncated) break;
      result.statuses.push_back(std::move(*file));
      result.absent_count = skipped_count;
    }
  }
  if (!result.is_truncated) result.absent_count = skipped_count;
  std::ranges::reverse(result.statuses);
  return result;
}

void PublishedFiles::visit_indexed_files(
    const CatalogStream& stream, Catalog::Freshness freshness,
    const std::function<bool(std::vector<TransferStatus>)>& visitor) const {
  std::uint64_t before_sequence = UINT64_MAX;
  for (std::size_t limit = 1;; limit = std::min(10 * limit, kMaximumBatchSize)) {
    std::vector<TransferStatus> files = catalog_.list_files(stream, before_sequence, limit, freshness);
    if (files.empty()) return;
    before_sequence = files.back().sequence;
    if (!visitor(std::move(files))) return;
  }
}

std::vector<CatalogStream> PublishedFiles::list_streams(const CatalogQuery& query) const {
  std::vector<CatalogStream> catalog_streams = catalog_.list_streams(query);
  if (query.direction != Direction::kPush || catalog_streams.empty()) return catalog_streams;
  // The catalog's index ignores the letter case of node names, and reports one spelling.
  std::map<std::string, std::set<std::string>> spellings;
  if (query.node_name.empty()) {
    for (const std::string& name : store_->list_children(kPublicationLogsKey))
      spellings[to_lower_case(name)].insert(name);
  }
  std::vector<CatalogStream> streams;
  for (const CatalogStream& stream : catalog_streams) {
    std::set<std::string>& node_names = spellings[to_lower_case(stream.node_name)];
    node_names.insert(query.node_name.empty() ? stream.node_name : query.node_name);
    for (const std::string& node_name : node_names)
      streams.push_back({node_name, Direction::kPush, stream.name});
  }
  return streams;
}

std::optional<TransferStatus> PublishedFiles::find_unordered_file(const TransferStatus& newest_file) const {
  if (!newest_file.is_order_unproven) return std::nullopt;
  // One process has numbered the pushes of a chain.
  const auto is_unordered = [&](const TransferStatus& file) {
    return file.id != newest_file.id && (!file.position || file.position.chain != newest_file.position.chain);
  };
  CatalogQuery query{.node_name = newest_file.node_name,
                     .direction = Direction::kPush,
                     .stream = newest_file.stream,
                     .states = {TransferState::kVisible, TransferState::kRecovered},
                     .is_deleted = false,
                     .limit = kMaximumBatchSize};
  for (bool has_more = true; has_more;) {
    CatalogPage page = read_next_page(catalog_, query);
    has_more = page.is_truncated;
    std::erase_if(page.statuses, std::not_fn(is_unordered));
    mark_absent_files(page.statuses);
    // Users remove recovered files themselves, whereas a visible one that has vanished may return.
    for (const TransferStatus& file : std::views::reverse(page.statuses)) {
      if (!file.is_deleted || file.state == TransferState::kVisible) return file;
    }
  }
  return std::nullopt;
}

std::vector<TransferStatus> PublishedFiles::list_latest_files(const CatalogQuery& query) const {
  std::vector<TransferStatus> latest_files;
  for (const CatalogStream& stream : list_streams(query)) {
    const auto file = stream.direction == Direction::kPush ? find_newest_push(stream) : std::nullopt;
    if (file && file->is_missing && file->reason.code == ReasonCode::kWaitingForRepublication)
      throw Error(ErrorCode::kNotFound, "the newest file is {}, but {}", file->path, file->reason.text);
    if (file && file->is_missing) {
      throw Error(ErrorCode::kNotFound,
                  "the store has lost the newest file, {}: copy it back, or run `obt abandon {}`", file->path,
                  to_string(file->id));
    }
    if (file && file->is_deleted) {
      throw Error(ErrorCode::kNotFound,
                  "the newest file, {}, has vanished from the store: copy it back, or run `obt prune "
                  "--vanished` if it was deleted deliberately",
                  file->path);
    }
    if (const auto other_file = file ? find_unordered_file(*file) : std::nullopt) {
      throw Error(
          ErrorCode::kNotFound,
          "{} (id {}) has the highest sequence number, but {} (id {}) is from another disk of its node and "
          "may be newer: select one by its id, delete one, or push a newer file",
          file->path, to_string(file->id), other_file->path, to_string(other_file->id));
    }
    visit_indexed_files(stream, Catalog::Freshness::kCurrent, [&](std::vector<TransferStatus> files) {
      mark_absent_files(files);
      std::erase_if(files, std::mem_fn(&TransferStatus::is_deleted));
      if (files.empty()) return true;
      if (query.file_name.empty() || query.file_name == get_file_name(files.front()))
        latest_files.push_back(std::move(files.front()));
      return false;
    });
  }
  return latest_files;
}

std::optional<TransferStatus> PublishedFiles::find_newest_push(const CatalogStream& stream) const {
  for (std::optional<TransferId> absent_id;; apply_new_deletions()) {
    std::vector<TransferStatus> files = catalog_.list_files(stream, UINT64_MAX, 1);
    if (auto missing_file = find_newest_missing_file(catalog_, stream);
        missing_file && (files.empty() || missing_file->sequence > files[0].sequence)) {
      missing_file->is_deleted = true;
      return missing_file;
    }
    if (files.empty()) return std::nullopt;
    mark_absent_files(files);
    if (!files[0].is_deleted) return files[0];
    if (std::exchange(absent_id, files[0].id) != files[0].id) continue;
    // While the disk is full, only the memory has the amendment.
    TransferStatus file = catalog_.find_status(files[0].id).value_or(files[0]);
    file.is_deleted = true;
    return file.is_missing ? file : files[0];
  }
}

std::vector<TransferStatus> PublishedFiles::list_newest_stored_pushes() const {
  std::vector<TransferStatus> pushes = catalog_.list_newest_pushes();
  mark_absent_files(pushes);
  for (TransferStatus& push : pushes) {
    if (!push.is_deleted) continue;
    CatalogQuery query{.node_name = push.node_name,
                       .direction = Direction::kPush,
                       .stream = push.stream,
                       .states = {TransferState::kVisible},
                       .is_deleted = false,
                       .before = push.id,
                       .limit = kMaximumSkippedFileCount};
    CatalogPage page = read_next_page(catalog_, query);
    mark_absent_files(page.statuses);
    std::erase_if(page.statuses, std::mem_fn(&TransferStatus::is_deleted));
    if (!page.statuses.empty()) push = page.statuses.back();
  }
  std::erase_if(pushes, std::mem_fn(&TransferStatus::is_deleted));
  return pushes;
}

std::string PublishedFiles::resolve_node_spelling(const std::string& name,
                                                  const std::string& default_name) const {
  const bool is_exact =
      name == default_name || std::ranges::count(store_->list_children(kPublicationLogsKey), name) > 0;
  return is_exact ? name : default_name;
}

std::optional<TransferStatus> PublishedFiles::find_push(RestorePath path) const {
  if (path.step_rank) return find_group_file(path);
  if (path.sequence == 0) return std::nullopt;
  for (const TransferStatus& newest :
       catalog_.list_statuses({.node_name = path.node_name, .limit = 1}).statuses)
    path.node_name = resolve_node_spelling(path.node_name, newest.node_name);
  index_new_records(catalog_, *store_, path.node_name);
  const auto find_match = [&](std::uint64_t sequence, const std::set<TransferState>& states) {
    CatalogQuery query{path.node_name, Direction::kPush, path.stream, sequence, path.file_name, states};
    query.limit = kMaximumPushesPerSequence;
    CatalogPage page = catalog_.list_statuses(query);
    std::erase_if(page.statuses,
                  [&](const auto& push) { return !matches_node_spelling(push, path.node_name); });
    return page.statuses.empty() ? std::nullopt : std::optional(page.statuses.back());
  };
  // The pending pushes are read first, so that one which is published meanwhile is found either way.
  auto pending_push = find_match(0, {TransferState::kQueued, TransferState::kActive});
  if (pending_push && path.sequence && !can_reach_sequence(catalog_, *pending_push, *path.sequence))
    pending_push.reset();
  if (pending_push) pending_push->is_deleted = pending_push->is_missing;
  std::optional<TransferStatus> file =
      path.sequence ? find_match(*path.sequence, {})
                    : find_newest_push({path.node_name, Direction::kPush, path.stream});
  if (file && !path.sequence && find_unordered_file(*file)) return pending_push;
  if (!file || (!path.file_name.empty() && path.file_name != file->name)) return pending_push;
  if (file->is_deleted) {
    if (const auto pushes = list_other_pushes_at_path(*file); !pushes.empty()) file = pushes.front();
  }
  mark_absent_files({&*file, 1});
  return file;
}

// The log is read first, so that the catalog has whatever preceded its reopening.
bool PublishedFiles::is_unknown_push(const RestorePath& path) const {
  return (path.step_rank || !is_log_closed(*store_, path.node_name)) && !find_push(path);
}

void PublishedFiles::visit_vanished_files(CatalogQuery query, const BatchVisitor& visitor) const {
  query.is_deleted = false;
  visit_contradicted_files(std::move(query), visitor);
}

void PublishedFiles::visit_lost_files(const BatchVisitor& visitor) const {
  apply_new_deletions();
  CatalogQuery query{.direction = Direction::kPush, .states = {TransferState::kFailed}};
  do {
    std::vector<TransferStatus> files = list_next_page(catalog_, query);
    std::erase_if(files, std::not_fn(&TransferStatus::is_missing));
    mark_absent_files(files);
    std::erase_if(files, [this](const TransferStatus& file) {
      return !file.is_deleted && list_other_pushes_at_path(file).empty();
    });
    if (!files.empty()) visitor(std::move(files));
  } while (query.before);
}

FilePage PublishedFiles::list_reappeared_files(CatalogQuery query) const {
  FilePage page;
  if (query.direction != Direction::kPush) return page;  // A restored inbox uses its paths again.
  query.is_deleted = true;
  visit_contradicted_files(query, [&](std::vector<TransferStatus> files) {
    for (TransferStatus& file : std::views::reverse(files)) {
      if (!list_other_pushes_at_path(file).empty()) continue;
      file.is_deleted = true;
      page.is_truncated = page.statuses.size() == query.limit;
      if (!page.is_truncated) page.statuses.push_back(std::move(file));
    }
  });
  std::ranges::reverse(page.statuses);
  return page;
}

void PublishedFiles::visit_contradicted_files(CatalogQuery query, const BatchVisitor& visitor) const {
  if (query.direction == Direction::kPush) apply_new_deletions();
  query.limit = kMaximumBatchSize;
  for (bool has_more = true; has_more;) {
    CatalogPage page = read_next_page(catalog_, query);
    has_more = page.is_truncated;
    for (TransferStatus& file : page.statuses) file.is_deleted = false;
    mark_absent_files(page.statuses);
    std::erase_if(page.statuses,
                  [&](const TransferStatus& file) { return file.is_deleted == query.is_deleted; });
    if (query.direction == Direction::kPush && query.is_deleted == false && !page.statuses.empty()) {
      // A deletion is recorded before its removal, so this read finds each that overlaps the scan.
      apply_new_deletions();
      std::erase_if(page.statuses, [&](const TransferStatus& file) {
        return catalog_.read_status(file.id).value_or(file).is_deleted;
      });
    }
    if (!page.statuses.empty()) visitor(std::move(page.statuses));
  }
}

void PublishedFiles::read_file(const TransferStatus& file, Range range, const ByteSink& sink) const {
  const ObjectDescriptor descriptor = describe_object(file);
  if (range == Range{0, file.content->size_bytes}) return store_->read_object(descriptor, sink);
  store_->read_object_range(descriptor, range, sink);
}

// A record only makes a policy hash the file, so one that outlasts its damage costs no more than that.
std::string PublishedFiles::verify_file(const TransferStatus& file,
                                        const std::function<void()>& check_cancellation) const {
  std::string reason = find_content_damage(file, check_cancellation);
  if (file.direction != Direction::kPush) return reason;
  const std::string key = fmt::format("{}/{}", kFailedVerificationsKey, to_string(file.id));
  try {
    if (!reason.empty()) {
      store_->create_record(key, {});
    } else if (store_->read_record(key)) {
      store_->remove_record(key);
    }
  } catch (const Error& error) {  // A store that takes no writes can still be verified.
    spdlog::warn("event=verification_not_recorded path={} error={}", file.path, error.what());
  }
  return reason;
}

std::set<std::string> PublishedFiles::list_failed_verifications() const {
  const std::vector<std::string> ids = store_->list_children(kFailedVerificationsKey);
  return {ids.begin(), ids.end()};
}

std::string PublishedFiles::find_content_damage(const TransferStatus& file,
                                                const std::function<void()>& check_cancellation) const {
  try {
    // Nodes up to release 0.5.0 accept any bytes as a directory, and only a directory store unpacks them.
    if (file.content->is_directory && store_->is_remote())
      list_directory_members(*store_, describe_object(file), *file.content);
    if (verify_slices(*store_, describe_object(file), *file.content, check_cancellation)) return "";
    ChunkPipeline chunks({});
    read_file(file, {0, file.content->size_bytes}, [&](ByteView bytes) {
      check_cancellation();
      chunks.append_bytes(bytes);
    });
    chunks.finish_stream();
    const Sha256Digest sha256 = chunks.get_digest();
    if (sha256 == file.content->sha256) return "";
    return fmt::format("stored sha256={}, expected {}", format_hex(sha256), format_hex(file.content->sha256));
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    return error.what();
  }
}

}  // namespace obt
