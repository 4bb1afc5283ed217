// An in-memory FileSystem that implements the fault model of core/file_system.h.
#pragma once

#include <functional>
#include <mutex>

#include "base/core/file_system.h"
#include "base/simulation/simulated_file_data.h"

namespace obt {

// It starts with an empty root directory, at which relative paths also start. A rename is atomic, also
// between directories. It must outlive its open files.
class SimulatedFileSystem final : public FileSystem {
  struct Inode;

 public:
  using Snapshot = std::shared_ptr<const Inode>;

  explicit SimulatedFileSystem(std::uint64_t seed = 1);

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode) override;
  std::optional<FileStatus> get_status(const Path& path) override;
  std::vector<std::string> list_directory(const Path& path) override;
  bool create_directory(const Path& path) override;
  void sync_directory(const Path& path) override;
  void rename_path(const Path& from, const Path& to, RenameMode mode) override;
  bool create_hard_link(const Path& existing_path, const Path& new_path) override;
  void remove_path(const Path& path) override;
  std::uint64_t get_available_bytes(const Path& path) override;
  std::string get_volatile_id(const Path& path) override;

  // Loses unsynced changes and clears injected failures. Files that are open throw kIo from then on.
  void simulate_power_loss(PowerLossMode mode = PowerLossMode::kRandom);
  // Operations are the calls that change or sync something, counted from 0.
  std::uint64_t get_operation_count() const;
  // That operation and all later ones throw kIo and have no effect.
  void fail_from_operation(std::uint64_t operation_index);
  // That operation alone throws kIo. If it is a sync_data(), it loses the writes that it covered.
  void fail_operation(std::uint64_t operation_index);
  // The next sync_count calls of sync_data() throw kIo. Their writes stay readable until a power loss.
  void fail_next_syncs(std::uint64_t sync_count);
  void clear_failures();
  // Writes that need more throw kStorageExhausted. nullopt means no limit.
  void set_capacity(std::optional<std::uint64_t> capacity_bytes);
  std::uint64_t get_used_bytes() const;                   // Whole pages, without holes.
  void flip_bit(const Path& path, std::uint64_t offset);  // Durable. No effect in a hole.
  // Durably destroys the block that contains `offset`. As on Linux, an unreadable block fails reads and
  // partial writes with kIo, until it is overwritten whole or punched.
  void damage_block(const Path& path, std::uint64_t offset, BlockFault fault);
  // The same failures, but the bytes return when this is called again without their range.
  void set_unreadable_ranges(const Path& path, const IntervalSet& ranges);

  // Copies share their pages. A snapshot holds what reads return now; a durable snapshot holds what
  // PowerLossMode::kDropAll would leave. Both are null if the path is missing.
  Snapshot take_snapshot(const Path& path = "/") const;
  Snapshot take_durable_snapshot(const Path& path = "/") const;
  // Durably replaces `path`, or removes it if `snapshot` is null. It may be another file system's snapshot.
  void restore_snapshot(const Snapshot& snapshot, const Path& path = "/");
  // Visits the files at and below `path`, sorted. `visitor` must not change the directory tree.
  void visit_files(const Path& path,
                   const std::function<void(const Path&, const SparseBytes&)>& visitor) const;

 private:
  class OpenFile;
  using SharedInode = std::shared_ptr<Inode>;
  using Entries = std::map<std::string, SharedInode>;
  enum class View { kCurrent, kDurable };

  struct Inode {
    bool is_directory = false;
    bool is_executable = false;
    std::uint64_t link_count = 0;
    std::uint64_t copy_count = 0;   // How many copies separate it from the original.
    std::uint64_t first_stamp = 0;  // As with real times, a later file has other modification stamps.
    SimulatedFileData data;
    IntervalSet unreadable_ranges;
    Entries entries;
    Entries durable_entries;

    const Entries& get_entries(View view) const { return view == View::kCurrent ? entries : durable_entries; }
  };
  struct EntryChange {
    SharedInode directory;
    std::string name;
    SharedInode inode;  // Null for a removal.
  };
  using DirectoryChange = std::vector<EntryChange>;  // Atomic.

  SharedInode find_inode(const Path& path, View view = View::kCurrent) const;
  SharedInode get_inode(const Path& path) const;
  SharedInode get_directory(const Path& path) const;
  EntryChange make_entry_change(const Path& path, SharedInode inode) const;
  void apply_directory_change(DirectoryChange change);
  void persist_directory_changes(const std::function<bool(const DirectoryChange&)>& is_selected);
  static void unlink_inode(Inode& inode);
  void count_operation(const Path& path);
  static SharedInode copy_tree(const Inode& inode, View view, std::map<const Inode*, SharedInode>& copies);
  Snapshot copy_path(const Path& path, View view) const;

  mutable std::recursive_mutex mutex_;
  SeededRandom random_;
  SharedInode root_;
  std::vector<DirectoryChange> unsynced_directory_changes_;
  std::uint64_t power_loss_count_ = 0;
  std::uint64_t operation_count_ = 0;
  Range failing_operations_;
  std::uint64_t failing_sync_count_ = 0;
  std::optional<std::uint64_t> capacity_bytes_;
};

}  // namespace obt
