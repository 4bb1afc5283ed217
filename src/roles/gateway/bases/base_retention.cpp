#include "roles/gateway/bases/base_retention.h"

#include "archive/publication/publication_log.h"
#include "archive/shards/shard_names.h"
#include "archive/status/status_text.h"
#include "format/manifest/restore_path.h"

namespace obt {
namespace {

// A checkpoint that this many other files follow is obsolete too.
constexpr std::size_t kRecentFileCount = 64;
constexpr std::size_t kSearchedOutcomeCount = 1000;
// A user who moves each file out of objects/ as it arrives still gets deltas.
constexpr Duration kUnrecordedDeletionDelay = 24h;

bool has_sequence_number(const TransferStatus& status) {
  return status.state == TransferState::kVisible && status.content;
}

// A query for `failed` scans every pending transfer, so the other queries ask for final states only.
std::vector<TransferStatus> list_missing_files(const Catalog& catalog, CatalogQuery query) {
  std::vector<TransferStatus> files = catalog.list_unmirrored_pushes(query);
  query.states = {TransferState::kFailed};
  if (catalog.get_missing_count() > 0)
    std::ranges::move(catalog.list_statuses(query).statuses, std::back_inserter(files));
  std::erase_if(files, std::not_fn(has_sequence_number));
  return files;
}

// The newest first, with deleted and missing ones. Ids follow the node's clock, so both orders are read.
std::vector<TransferStatus> list_recent_files(const Catalog& catalog, CatalogQuery query) {
  std::vector<TransferStatus> files =
      catalog.list_files({query.node_name, Direction::kPush, query.stream}, UINT64_MAX, kRecentFileCount);
  std::ranges::move(list_missing_files(catalog, query), std::back_inserter(files));
  query.limit = kRecentFileCount;
  std::ranges::move(catalog.list_statuses(query).statuses, std::back_inserter(files));
  std::erase_if(files, std::not_fn(has_sequence_number));
  std::ranges::sort(files, std::greater(), &TransferStatus::sequence);
  return files;
}

std::optional<TransferStatus> find_final_push(const Catalog& catalog, const CatalogQuery& query,
                                              const BaseKey& key) {
  for (TransferStatus& status : catalog.list_statuses(query).statuses) {
    if (is_final(status.state) && status.content && status.content->sha256 == key.sha256 &&
        (status.state != TransferState::kVisible || status.sequence >= key.sequence))
      return std::move(status);
  }
  return std::nullopt;
}

// A base is retained before its push is decided, so the push may have ended without that sequence number.
std::optional<TransferStatus> find_push_of_base(const Catalog& catalog, CatalogQuery query,
                                                const BaseKey& key) {
  query.sequence = key.sequence;
  if (std::optional<TransferStatus> file = find_final_push(catalog, query, key)) return file;
  query.sequence = 0;
  query.states = {TransferState::kVisible, TransferState::kAbandoned, TransferState::kRecovered};
  query.limit = kSearchedOutcomeCount;
  return find_final_push(catalog, query, key);
}

// Whether a file below objects/ has the sequence number and the content of the base. It reads that file.
bool has_visible_copy(ObjectStore& store, const std::string& owner_name, const BaseKey& key) {
  const Path directory =
      Path(format_object_key("objects/" + owner_name, key.stream, key.sequence, "file")).parent_path();
  return std::ranges::any_of(store.list_children(directory), [&](const std::string& name) {
    try {
      return has_object(store, {directory / name, key.sha256, /*is_directory=*/true});
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable) throw;
      return false;  // An unreadable file must not stop the collection of other bases.
    }
  });
}

bool is_file_deleted(ObjectStore& store, const TransferStatus& file, WallTime now) {
  return file.is_deleted || (file.final_time < now - kUnrecordedDeletionDelay &&
                             !store.find_absent_objects({format_file_key(file)}).empty());
}

// Every earlier push of the stream is final, and the manifest of newest_file bounds the bases of later ones.
std::optional<UnknownDeltaScope> find_logged_release(const TransferStatus& newest_file,
                                                     const ObsoleteBase& base) {
  if (std::min(newest_file.content->oldest_base_sequence, newest_file.sequence) <= base.key.sequence)
    return std::nullopt;
  return newest_file.position.chain == base.chain ? UnknownDeltaScope::kNone : UnknownDeltaScope::kAllNodes;
}

// A restored checkpoint stays a base while its stream has any file, so that a pruned one still serves a
// standby.
bool is_origin_deleted(ObjectStore& store, const Catalog& catalog, const std::string& origin) {
  if (const std::optional<RestorePath> path = parse_restore_path(origin))
    return catalog.list_files({path->node_name, Direction::kPush, path->stream}, UINT64_MAX, 1).empty();
  return !has_shard_name(store, origin);
}

// Only one process uses each key, and never after it has released it. So every reference is a candidate.
StreamRetention compute_pulled_retention(ObjectStore& store, const Catalog& catalog,
                                         const std::string& owner_name) {
  StreamRetention retention;
  for (const auto& [name, key] : list_pulled_bases(store)) {
    if (name != owner_name) continue;
    ObsoleteBase base{key};
    if (const std::optional<PulledBase> reference = find_pulled_base(store, name, key)) {
      base.push_id = reference->pull_id;
      base.is_retired = is_origin_deleted(store, catalog, reference->base.origin);
    }
    retention.has_bases = true;
    retention.candidates.push_back({base});
  }
  return retention;
}

StreamRetention compute_pushed_retention(ObjectStore& store, const Catalog& catalog,
                                         const std::string& owner_name, const std::string& stream,
                                         WallTime now) {
  const CatalogQuery query{.node_name = owner_name,
                           .direction = Direction::kPush,
                           .stream = stream,
                           .states = {TransferState::kVisible}};
  std::vector<std::pair<BaseKey, TransferStatus>> pushes;
  std::vector<BaseKey> unrecorded_keys;
  const std::vector<BaseKey> keys = BaseStore(store, "objects/" + owner_name, stream).list_bases();
  for (const BaseKey& key : keys) {
    if (is_pulled_base(key.sequence)) continue;
    if (std::optional<TransferStatus> push = find_push_of_base(catalog, query, key)) {
      pushes.emplace_back(key, *std::move(push));
    } else {
      unrecorded_keys.push_back(key);
    }
  }
  // This is read last, so that it covers each of `pushes`.
  const std::vector<TransferStatus> files = list_recent_files(catalog, query);
  // A delta that cannot be a base is a checkpoint too: its node has suspended the stream's bases.
  const auto checkpoint = std::ranges::find_if(
      files, [](const TransferStatus& file) { return file.content->can_be_base || file.content->base; });
  StreamRetention retention{.newest_sequence = files.empty() ? 0 : files.front().sequence,
                            .has_bases = !keys.empty()};
  for (const BaseKey& key : keys) {
    if (is_pulled_base(key.sequence)) retention.candidates.push_back({{key}});  // Its node has resent it.
  }
  // No pending push has a sequence number below that of a visible one, so the records of these bases are
  // lost.
  for (const BaseKey& key : unrecorded_keys) {
    if (checkpoint != files.end() && key.sequence < checkpoint->sequence &&
        has_visible_copy(store, owner_name, key))
      retention.candidates.push_back({{key}});
  }
  for (const auto& [key, push] : pushes) {
    const auto file = std::ranges::find(files, key.sequence, &TransferStatus::sequence);
    if (file != files.end() && file->is_missing) continue;
    const ObsoleteBase base{key, push.id, push.position.chain,
                            push.state != TransferState::kVisible || is_file_deleted(store, push, now),
                            std::ranges::none_of(files, &TransferStatus::is_missing)};
    if (!base.is_retired && checkpoint != files.end() && checkpoint->id == push.id &&
        push.sequence == key.sequence) {
      retention.current_key = key;
      retention.current_file_key = format_file_key(push);
    } else {
      retention.candidates.push_back(
          {base, files.empty() ? std::nullopt : find_logged_release(files.front(), base)});
    }
  }
  return retention;
}

}  // namespace

StreamRetention compute_retention(ObjectStore& store, const Catalog& catalog, const std::string& owner_name,
                                  const std::string& stream, WallTime now) {
  const std::uint64_t rebuild_count = catalog.get_rebuild_count();
  StreamRetention retention = stream == kPulledBaseStream
                                  ? compute_pulled_retention(store, catalog, owner_name)
                                  : compute_pushed_retention(store, catalog, owner_name, stream, now);
  catalog.check_rebuild_count(rebuild_count);
  return retention;
}

}  // namespace obt
