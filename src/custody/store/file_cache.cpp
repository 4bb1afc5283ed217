#include "custody/store/file_cache.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumOpenFiles = 512;  // 100 contacts use two payloads of two files each.

}  // namespace

std::shared_ptr<File> FileCache::open_file(const Path& path, OpenMode mode, CacheMode cache_mode) {
  const std::scoped_lock lock(mutex_);
  const Key key{path.native(), cache_mode};
  if (const auto found = positions_.find(key); found != positions_.end()) {
    entries_.splice(entries_.begin(), entries_, found->second);
    return entries_.front().file;
  }
  std::shared_ptr<File> file = file_system_.open_file(path, mode, cache_mode);
  entries_.push_front({key, file});
  positions_[key] = entries_.begin();
  if (entries_.size() > kMaximumOpenFiles) {
    positions_.erase(entries_.back().key);
    entries_.pop_back();
  }
  return file;
}

void FileCache::remove_file(const Path& path) {
  file_system_.remove_path(path);
  // The last close of a large unlinked file is slow, so it happens after the mutex is released.
  std::list<Entry> closing_entries;
  const std::scoped_lock lock(mutex_);
  for (const CacheMode cache_mode : {CacheMode::kBuffered, CacheMode::kDirect}) {
    if (const auto position = positions_.extract({path.native(), cache_mode})) {
      closing_entries.splice(closing_entries.end(), entries_, position.mapped());
    }
  }
}

}  // namespace obt
