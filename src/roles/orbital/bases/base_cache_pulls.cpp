// The part of BaseCache that connects pulls and pushes: the first push of a job that resumed from a pull is a
// delta against that pull, and a restore is a delta against a copy.
#include <spdlog/spdlog.h>

#include "format/content/payload/file_index.h"
#include "format/content/tar_packer.h"
#include "format/manifest/restore_path.h"
#include "roles/orbital/bases/base_cache.h"

namespace obt {
namespace {

constexpr std::ptrdiff_t kMaximumPulledCopyCount = 8;
constexpr std::uint64_t kMaximumSizeRatio = 2;  // Of a model and its successor.

RangeReader open_inbox_file(FileSystem& file_system, const Path& path, bool is_directory) {
  if (!is_directory)
    return create_range_reader(file_system.open_file(path, OpenMode::kRead, CacheMode::kBuffered));
  return [reader = std::make_shared<TarRangeReader>(file_system, path)](std::uint64_t offset,
                                                                        MutableByteView bytes) {
    if (reader->read_at(offset, bytes) != bytes.size())
      throw Error(ErrorCode::kMalformedData, "the directory's archive ends before offset {}",
                  offset + bytes.size());
  };
}

// The copy is not a hard link, because jobs overwrite the checkpoint from which they resumed.
void copy_inbox_file(FileSystem& file_system, const Path& path, const BaseFile& file, BaseCopy& copy) {
  const RangeReader read_range = open_inbox_file(file_system, path, file.is_directory);
  const auto copy_range = [&](std::uint64_t offset, MutableByteView bytes) {
    read_range(offset, bytes);
    copy.write_range(offset, bytes);
    if (copy.is_discarded()) throw Error(ErrorCode::kNotFound, "the copy of {} was discarded", path.string());
  };
  copy.finish_writing(
      index_file(create_range_source(copy_range, file.size_bytes, /*read_ahead_count=*/0), file.sha256));
}

}  // namespace

// The gateway confirms the base while the pull is under way, so that the first push needs no further contact.
void BaseCache::track_pull(const CustodyEntry& entry) {
  const Manifest& request = *entry.manifest;
  if (!request.content || !request.content->can_be_base || is_supply_stream(request.stream)) return;
  const bool has_failed = entry.is_closed() && request.outcome.state != TransferState::kVisible;
  if (!has_failed && tracked_pull_ids_.insert(entry.id).second && !copies_.contains(entry.id))
    add_pulled_copy(request);
  if (!entry.is_closed() || !copies_.contains(entry.id) || copies_.at(entry.id).commit_number != 0) return;
  const std::optional<TransferStatus> status = catalog_.find_status(entry.id);
  if (has_failed || !status) return remove_copy(entry.id);
  fill_pulled_copy(copies_.at(entry.id), status->path);
}

void BaseCache::add_pulled_copy(const Manifest& request) {
  const Content& content = *request.content;
  if (!context_.cluster.get_node(context_.self).uses_compression || content.size_bytes < kMinimumCopyBytes ||
      content.size_bytes > storage_.get_capacity_bytes() / kRequiredShareDivisor)
    return;
  const auto is_pulled = [](const auto& item) { return item.second.is_pulled(); };
  if (std::ranges::count_if(copies_, is_pulled) >= kMaximumPulledCopyCount) {
    const auto oldest = std::ranges::find_if(
        copies_, [&](const auto& item) { return is_pulled(item) && item.second.dependent_count == 0; });
    if (oldest == copies_.end()) return;
    remove_copy(oldest->first);
  }
  const std::string& origin = request.get_resolved_name();
  const BaseFile file{allocate_pulled_number(), Path(origin).filename(), content.size_bytes, content.sha256,
                      content.is_directory};
  copies_[request.id] = {
      {request.id, 0, kPulledBaseStream + request.stream, file, origin},
      std::make_shared<BaseCopy>(file_system_, directory_ / to_string(request.id), content.size_bytes),
      /*is_durable=*/false,
      Usability::kUnconfirmed};
}

// It takes only the storage of its stream's earlier pulls, and what no other copy uses.
void BaseCache::fill_pulled_copy(Copy& copy, const Path& visible_path) {
  if (copy.usability == Usability::kUnusable) return remove_copy(copy.id);
  for (Copy* earlier_copy : list_committed_copies(copy.stream)) retire_copy(*earlier_copy);
  const std::uint64_t total_bytes = get_stored_bytes() + copy.file.size_bytes;
  if (total_bytes > storage_.get_capacity_bytes() / kTotalShareDivisor ||
      total_bytes - required_bytes_ > storage_.get_free_bytes())
    return remove_copy(copy.id);
  copy.commit_number = ++last_commit_number_;
  context_.loop.submit_work(
      WorkLane::kArchive,
      [&file_system = file_system_, visible_path, file = copy.file, files = copy.files] {
        copy_inbox_file(file_system, visible_path, file, *files);
      },
      [this, id = copy.id](const std::optional<Error>& error) {
        if (!copies_.contains(id)) return;
        if (error) {
          spdlog::info("event=base_copy_discarded error=\"{}\"", error->what());
          return remove_copy(id);
        }
        copies_.at(id).is_durable = true;
        store_record(copies_.at(id));
      });
}

// No other process has these numbers, so no gateway confirms a number whose reference another is removing.
std::uint64_t BaseCache::allocate_pulled_number() {
  const auto boot_words = std::bit_cast<std::array<std::uint64_t, 2>>(context_.boot_id);
  return kFirstPulledBaseNumber +
         ((boot_words[0] ^ boot_words[1]) + ++pulled_number_count_) % kFirstPulledBaseNumber;
}

// A stream that has its own base takes only a later pull of its series, as after a rollback. Any other stream
// prefers a pull of its series, then one of a similar size, and then the newest.
BaseCache::Copy* BaseCache::select_pulled_base(const Manifest& push, const ApiToken& token,
                                               const Copy* own_base) {
  const auto is_in_series = [&](const Copy& copy) {
    const std::optional<RestorePath> path = parse_restore_path(copy.origin);
    return copy.stream == kPulledBaseStream + push.stream || (path && path->stream == push.stream);
  };
  const auto is_rollback = [&](const Copy& copy) {
    const std::optional<RestorePath> path = parse_restore_path(copy.origin);
    const bool is_own_push =
        path && path->node_name == context_.get_name(context_.self) && path->stream == push.stream;
    return copy.commit_number > own_base->commit_number &&
           (is_own_push || copy.stream == kPulledBaseStream + push.stream);
  };
  const auto get_rank = [&](const Copy& copy) {
    const auto [smaller_bytes, larger_bytes] = std::minmax(copy.file.size_bytes, push.content->size_bytes);
    return std::tuple(is_in_series(copy), larger_bytes <= kMaximumSizeRatio * smaller_bytes,
                      copy.commit_number);
  };
  Copy* selected_copy = nullptr;
  for (auto& [id, copy] : copies_) {
    if (!copy.is_pulled() || !copy.is_ready() || (own_base != nullptr && !is_rollback(copy))) continue;
    // The size of a delta tells how similar the push is to its base, so the token must be able to read that.
    if (!token.covers_stream(copy.stream.substr(std::string_view(kPulledBaseStream).size())) &&
        !token.covers_stream(get_access_name(copy.origin)))
      continue;
    if (selected_copy == nullptr || get_rank(copy) > get_rank(*selected_copy)) selected_copy = &copy;
  }
  return selected_copy;
}

// The visible push is its stream's next base. A much smaller one may precede the job's full state.
void BaseCache::retire_replaced_base(const TransferId& push_id) {
  if (!base_ids_.contains(push_id)) return;
  Copy& base = copies_.at(base_ids_.at(push_id));
  if (base.is_pulled() && base.file.size_bytes <= kMaximumSizeRatio * copies_.at(push_id).file.size_bytes)
    retire_copy(base);
}

// The reference of an earlier process keeps the checkpoint until this process has its own.
bool BaseCache::may_use_pulled_base(const BaseKey& key) const {
  return std::ranges::any_of(copies_, [&](const auto& item) {
    const Copy& copy = item.second;
    return copy.is_pulled() && copy.file.sha256 == key.sha256 && copy.may_be_used() &&
           (copy.file.sequence == key.sequence || copy.usability == Usability::kUnconfirmed);
  });
}

std::vector<PulledBase> BaseCache::list_unconfirmed_pulls() const {
  std::vector<PulledBase> pulls;
  for (const auto& [id, copy] : copies_) {
    if (copy.is_pulled() && copy.usability == Usability::kUnconfirmed)
      pulls.push_back({id, {copy.file, copy.origin}});
  }
  return pulls;
}

std::vector<std::pair<HeldBase, Path>> BaseCache::list_held_copies() const {
  const std::string prefix = std::string(kRestorePrefix) + context_.get_name(context_.self);
  std::vector<std::pair<HeldBase, Path>> held_copies;
  for (const auto& [id, copy] : copies_) {
    if (!copy.is_durable || copy.file.sequence == 0) continue;
    const std::string origin =
        copy.is_pulled() ? copy.origin
                         : format_object_key(prefix, copy.stream, copy.file.sequence, copy.file.name);
    held_copies.emplace_back(HeldBase{copy.file, origin}, directory_ / to_string(id));
  }
  return held_copies;
}

std::optional<Path> BaseCache::find_copy_path(const Sha256Digest& sha256) const {
  for (const auto& [id, copy] : copies_) {
    if (copy.is_durable && copy.file.sha256 == sha256) return directory_ / to_string(id);
  }
  return std::nullopt;
}

}  // namespace obt
