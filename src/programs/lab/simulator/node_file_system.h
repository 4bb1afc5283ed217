// A simulated process's view of its own disk and of the shared object store.
#pragma once

#include "base/simulation/simulated_file_system.h"

namespace obt {

inline constexpr const char* kSimulatedMirrorRoot = "/mirror";  // It is on the disk of the store.

bool is_below(const Path& path, const Path& directory);  // Also true for `directory` itself.

// A rename in the object store, which is how every record and object appears there.
struct StoreChange {
  Path path;
  bool is_conditional_record = false;  // It creates a record, unless that exists.
  std::function<void()> apply;
};

class NodeFileSystem final : public FileSystem {
 public:
  using CreationObserver = std::function<void(const Path&)>;  // Called after a file may have appeared.

  NodeFileSystem(SimulatedFileSystem& disk, SimulatedFileSystem& store_disk, Path store_directory,
                 CreationObserver observer);

  SimulatedFileSystem& select_disk(const Path& path) const;
  void set_store_reachable(bool is_reachable) { is_store_reachable_ = is_reachable; }
  void set_change_interceptor(std::function<void(const StoreChange&)> interceptor) {
    run_store_change_ = std::move(interceptor);
  }
  // The rest of a job whose process has been killed must have no effect.
  void fail_until_restart() { is_process_killed_ = true; }
  bool is_process_killed() const { return is_process_killed_; }
  void handle_restart() { is_process_killed_ = false; }

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode) override;
  std::optional<FileStatus> get_status(const Path& path) override {
    return access_disk(path).get_status(path);
  }
  std::vector<std::string> list_directory(const Path& path) override {
    return access_disk(path).list_directory(path);
  }
  bool create_directory(const Path& path) override { return access_disk(path).create_directory(path); }
  void sync_directory(const Path& path) override { access_disk(path).sync_directory(path); }
  void rename_path(const Path& from, const Path& to, RenameMode mode) override;
  bool create_hard_link(const Path& existing_path, const Path& new_path) override;
  void remove_path(const Path& path) override { access_disk(path).remove_path(path); }
  std::string get_volatile_id(const Path& path) override { return access_disk(path).get_volatile_id(path); }
  std::uint64_t get_available_bytes(const Path& path) override {
    return access_disk(path).get_available_bytes(path);
  }

 private:
  bool is_store_path(const Path& path) const {
    return is_below(path, store_directory_) || is_below(path, kSimulatedMirrorRoot);
  }
  SimulatedFileSystem& access_disk(const Path& path) const;  // Throws for a store that is unreachable.

  SimulatedFileSystem& disk_;
  SimulatedFileSystem& store_disk_;
  Path store_directory_;
  CreationObserver observer_;
  std::function<void(const StoreChange&)> run_store_change_;
  bool is_store_reachable_ = true;
  bool is_process_killed_ = false;
};

}  // namespace obt
