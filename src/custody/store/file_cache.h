// The store's open files, bounded in number. Thread-safe.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "base/core/file_system.h"

namespace obt {

class FileCache {
 public:
  explicit FileCache(FileSystem& file_system) : file_system_(file_system) {}

  FileSystem& get_file_system() const { return file_system_; }
  // `mode` is kReadWrite or kCreateIfMissing. An evicted file stays open until its users release it.
  std::shared_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode);
  void remove_file(const Path& path);  // Also closes it, which frees its space.

 private:
  using Key = std::pair<std::string, CacheMode>;
  struct Entry {
    Key key;
    std::shared_ptr<File> file;
  };

  FileSystem& file_system_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // Most recently used first.
  std::map<Key, std::list<Entry>::iterator> positions_;
};

}  // namespace obt
