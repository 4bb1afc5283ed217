#include "archive/publication/base_range_cache.h"

#include <spdlog/spdlog.h>

#include "base/core/rounding.h"
#include "format/content/bulk_file.h"

namespace obt {
namespace {

constexpr Duration kCachedFileLifetime = 24h;
constexpr Duration kLimitCheckInterval = 1s;

}  // namespace

void BaseRangeCache::Entry::write_range(std::uint64_t offset, ByteView bytes) {
  // Writes stop below the limit, so that each arriving payload does not evict a file.
  if (cache_.used_bytes_ + bytes.size() > cache_.limit_bytes_ / 4 * 3) return;
  try {
    cache_.prepare_directory();
    BulkWriter(cache_.environment_.file_system, path_).write_at(offset, bytes);
  } catch (const Error& error) {
    return spdlog::debug("event=base_cache_write_failed error=\"{}\"", error.what());
  }
  const std::scoped_lock lock(mutex_);
  ranges_.add_range({offset, offset + bytes.size()});
  cache_.used_bytes_ += bytes.size();
}

void BaseRangeCache::Entry::read_range(const RangeReader& read_base, std::uint64_t offset,
                                       MutableByteView bytes) {
  const auto get_view = [&](Range range) { return bytes.subspan(range.begin - offset, range.size()); };
  IntervalSet missing_ranges = Range{offset, offset + bytes.size()};
  std::unique_lock lock(mutex_);
  const IntervalSet cached_ranges = missing_ranges & ranges_;
  lock.unlock();
  try {
    for (const Range range : cached_ranges) {
      if (read_uncached(cache_.environment_.file_system, path_, range.begin, get_view(range)) == range.size())
        missing_ranges.remove_range(range);
    }
  } catch (const Error& error) {
    spdlog::debug("event=base_cache_read_failed error=\"{}\"", error.what());
  }
  for (const Range range : missing_ranges) read_base(range.begin, get_view(range));
}

BaseRangeCache::BaseRangeCache(const PublisherEnvironment& environment)
    : environment_(environment),
      directory_(environment.cluster.get_node(environment.self).data_directory / "base-cache") {
  environment_.loop.submit_work(
      WorkLane::kArchive, [this] { prepare_directory(); }, [](const std::optional<Error>&) {});
}

// Removes the files of an earlier process.
void BaseRangeCache::prepare_directory() {
  const std::scoped_lock lock(directory_mutex_);
  if (is_directory_prepared_) return;
  environment_.file_system.remove_path(directory_);
  environment_.file_system.create_directory(directory_);
  is_directory_prepared_ = true;
}

std::shared_ptr<BaseRangeCache::Entry> BaseRangeCache::create_entry() {
  ++open_entry_count_;
  enforce_limits();
  return std::make_shared<Entry>(*this, directory_ / std::to_string(entry_count_++));
}

void BaseRangeCache::add_entry(const std::string& stream_key, const Content& content,
                               std::shared_ptr<Entry> entry) {
  remove_files([&](const CachedFile& file) {
    return file.stream_key == stream_key &&
           (file.sha256 != content.base->sha256 || file.sha256 == content.sha256);
  });
  files_.push_back(
      {stream_key, content.sha256, environment_.loop.get_time() + kCachedFileLifetime, std::move(entry)});
}

void BaseRangeCache::discard_entry(const std::shared_ptr<Entry>& entry) {
  --open_entry_count_;
  const std::scoped_lock lock(entry->mutex_);
  used_bytes_ -= std::exchange(entry->ranges_, {}).count_bytes();
  environment_.loop.submit_work(
      WorkLane::kArchive, [this, path = entry->path_] { environment_.file_system.remove_path(path); },
      [](const std::optional<Error>& error) {
        if (error) spdlog::warn("event=base_cache_removal_failed error=\"{}\"", error->what());
      });
}

std::shared_ptr<BaseRangeCache::Entry> BaseRangeCache::find_entry(const std::string& stream_key,
                                                                  const Sha256Digest& sha256) const {
  for (const CachedFile& file : files_) {
    if (file.stream_key == stream_key && file.sha256 == sha256) return file.entry;
  }
  return nullptr;
}

void BaseRangeCache::remove_stream(const std::string& stream_key) {
  remove_files([&](const CachedFile& file) { return file.stream_key == stream_key; });
}

void BaseRangeCache::remove_files(const std::function<bool(const CachedFile&)>& predicate) {
  for (CachedFile& file : std::exchange(files_, {}))
    predicate(file) ? discard_entry(file.entry) : files_.push_back(std::move(file));
}

// The cache takes at most half of the storage that payloads leave free.
void BaseRangeCache::enforce_limits() {
  const CustodyStore& store = environment_.store;
  const std::uint64_t storage_bytes =
      environment_.cluster.get_node(environment_.self).storage_bytes.value_or(UINT64_MAX);
  limit_bytes_ = std::min(subtract_saturating(storage_bytes, store.get_used_bytes()),
                          store.get_available_disk_bytes() + used_bytes_) /
                 2;
  remove_files([&](const CachedFile& file) {
    return used_bytes_ > limit_bytes_ || file.expiry <= environment_.loop.get_time();
  });
  if (open_entry_count_ > 0) limit_timer_.arm_after(kLimitCheckInterval);
}

}  // namespace obt
