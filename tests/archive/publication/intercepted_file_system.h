// A FileSystem that lets a test act, or throw, just before an open, a rename, a removal or a directory sync.
#pragma once

#include <functional>

#include "base/core/file_system.h"

namespace obt {

class InterceptedFileSystem final : public FileSystem {
 public:
  explicit InterceptedFileSystem(FileSystem& target) : target_(target) {}

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode) override {
    before_open(path, mode);
    return target_.open_file(path, mode, cache_mode);
  }
  std::optional<FileStatus> get_status(const Path& path) override { return target_.get_status(path); }
  std::vector<std::string> list_directory(const Path& path) override {
    std::vector<std::string> names = target_.list_directory(path);
    after_listing(path);
    return names;
  }
  bool create_directory(const Path& path) override {
    before_directory_creation(path);
    return target_.create_directory(path);
  }
  void sync_directory(const Path& path) override {
    before_sync(path);
    target_.sync_directory(path);
  }
  void rename_path(const Path& from, const Path& to, RenameMode mode) override {
    before_rename(to);
    target_.rename_path(from, to, mode);
  }
  bool create_hard_link(const Path& existing_path, const Path& new_path) override {
    return target_.create_hard_link(existing_path, new_path);
  }
  void remove_path(const Path& path) override {
    before_removal(path);
    target_.remove_path(path);
  }
  std::string get_volatile_id(const Path& path) override { return target_.get_volatile_id(path); }
  std::uint64_t get_available_bytes(const Path& path) override { return target_.get_available_bytes(path); }

  std::function<void(const Path&, OpenMode)> before_open = [](const Path&, OpenMode) {};
  std::function<void(const Path& directory)> after_listing = [](const Path&) {};
  std::function<void(const Path& directory)> before_sync = [](const Path&) {};
  std::function<void(const Path&)> before_directory_creation = [](const Path&) {};
  std::function<void(const Path& destination)> before_rename = [](const Path&) {};
  std::function<void(const Path& path)> before_removal = [](const Path&) {};

 private:
  FileSystem& target_;
};

}  // namespace obt
