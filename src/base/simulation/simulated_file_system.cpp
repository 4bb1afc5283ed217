// The FileSystem operations. Fault injection and snapshots are in simulated_file_system_faults.cpp.
#include "base/simulation/simulated_file_system.h"

#include <algorithm>
#include <set>

#include "base/core/block_io.h"
#include "base/core/error.h"
#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::uint64_t kUnlimitedAvailableBytes = 65536 * kGibibyte;

template <typename Entries, typename Change>
void update_entries(Entries& entries, const Change& change) {
  if (change.inode) {
    entries[change.name] = change.inode;
  } else {
    entries.erase(change.name);
  }
}

}  // namespace

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(SimulatedFileSystem& owner, Path path, SharedInode inode, OpenMode mode, CacheMode cache_mode)
      : owner_(owner),
        path_(std::move(path)),
        inode_(std::move(inode)),
        mode_(mode),
        cache_mode_(cache_mode),
        power_loss_count_(owner.power_loss_count_) {}

  std::size_t read_at(std::uint64_t offset, MutableByteView bytes) override {
    const auto lock = lock_for_reading();
    check_alignment(offset, bytes);
    if (!is_readable({offset, offset + bytes.size()})) {
      throw UnreadableDataError(path_, "Input/output error",
                                inode_->unreadable_ranges.contains_range({0, get_size()}));
    }
    return inode_->data.get_current().read_at(offset, bytes);
  }

  void write_at(std::uint64_t offset, ByteView bytes) override {
    const auto lock = lock_for_writing();
    check_alignment(offset, bytes);
    check_capacity({offset, offset + bytes.size()});
    replace_blocks({offset, offset + bytes.size()});
    inode_->data.write_at(offset, bytes);
  }

  void sync_data() override {
    const auto lock = lock_for_reading();
    const std::uint64_t index = owner_.operation_count_;
    if (owner_.failing_operations_ == Range{index, index + 1}) inode_->data.discard_unsynced_changes();
    owner_.count_operation(path_);
    if (owner_.failing_sync_count_ > 0) {
      --owner_.failing_sync_count_;
      inode_->data.discard_unsynced_changes();
      throw Error(ErrorCode::kIo, "{}: injected sync failure", path_.string());
    }
    inode_->data.sync_changes();
  }

  std::uint64_t get_size() override {
    const auto lock = lock_for_reading();
    return inode_->data.get_current().get_size();
  }

  void set_size(std::uint64_t size_bytes) override {
    const auto lock = lock_for_writing();
    inode_->data.set_size(size_bytes);
  }

  void punch_hole(Range range) override {
    const auto lock = lock_for_writing();
    replace_blocks(range);
    inode_->data.punch_hole(range);
  }

 private:
  std::unique_lock<std::recursive_mutex> lock_for_reading() {
    std::unique_lock lock(owner_.mutex_);
    if (power_loss_count_ != owner_.power_loss_count_) {
      throw Error(ErrorCode::kIo, "{}: the file was opened before a power loss", path_.string());
    }
    return lock;
  }

  std::unique_lock<std::recursive_mutex> lock_for_writing() {
    std::unique_lock lock = lock_for_reading();
    if (mode_ == OpenMode::kRead)
      throw Error(ErrorCode::kIo, "{}: the file is open read-only", path_.string());
    owner_.count_operation(path_);
    return lock;
  }

  bool is_readable(Range range) const {
    return range.empty() || inode_->unreadable_ranges.find_first_overlap(range).empty();
  }

  // The rest of the first and of the last block must be read.
  void replace_blocks(Range range) {
    if (!is_readable({range.begin - range.begin % SparseBytes::kPageBytes, range.begin}) ||
        !is_readable({range.end, round_up_to_multiple(range.end, SparseBytes::kPageBytes)}))
      throw Error(ErrorCode::kIo, "cannot write {}: Input/output error", path_.string());
    inode_->unreadable_ranges.remove_range(range);
  }

  void check_alignment(std::uint64_t offset, ByteView bytes) const {
    const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    if (cache_mode_ == CacheMode::kDirect && (offset | bytes.size() | address) % kDirectIoAlignment != 0) {
      throw Error(ErrorCode::kIo, "{}: unaligned direct I/O: offset={} size={} address_remainder={}",
                  path_.string(), offset, bytes.size(), address % kDirectIoAlignment);
    }
  }

  void check_capacity(Range range) const {
    if (!owner_.capacity_bytes_ || range.empty()) return;
    constexpr std::uint64_t kPageBytes = SparseBytes::kPageBytes;
    const std::uint64_t page_count = (range.end - 1) / kPageBytes - range.begin / kPageBytes + 1;
    const std::uint64_t required_bytes =
        page_count * kPageBytes - inode_->data.get_current().select_pages(range).get_allocated_bytes();
    if (required_bytes > 0 && required_bytes > owner_.get_available_bytes(path_)) {
      throw Error(ErrorCode::kStorageExhausted, "{}: No space left on device", path_.string());
    }
  }

  SimulatedFileSystem& owner_;
  Path path_;
  SharedInode inode_;
  OpenMode mode_;
  CacheMode cache_mode_;
  std::uint64_t power_loss_count_;
};

SimulatedFileSystem::SimulatedFileSystem(std::uint64_t seed)
    : random_(seed), root_(std::make_shared<Inode>(Inode{.is_directory = true})) {}

std::unique_ptr<File> SimulatedFileSystem::open_file(const Path& path, OpenMode mode, CacheMode cache_mode) {
  const std::lock_guard lock(mutex_);
  const bool exists = find_inode(path) != nullptr;
  const bool is_executable = mode == OpenMode::kCreateExecutable;
  const bool is_exclusive = is_executable || mode == OpenMode::kCreateExclusive;
  if (exists && is_exclusive) {
    throw Error(ErrorCode::kAlreadyExists, "{}: File exists", path.string());
  }
  if (!exists && (is_exclusive || mode == OpenMode::kCreateIfMissing)) {
    count_operation(path);
    apply_directory_change(
        {make_entry_change(path, std::make_shared<Inode>(Inode{.is_executable = is_executable,
                                                               .first_stamp = operation_count_ << 32}))});
  }
  SharedInode inode = get_inode(path);
  if (inode->is_directory) throw Error(ErrorCode::kIo, "{}: Is a directory", path.string());
  return std::make_unique<OpenFile>(*this, path, std::move(inode), mode, cache_mode);
}

std::optional<FileStatus> SimulatedFileSystem::get_status(const Path& path) {
  const std::lock_guard lock(mutex_);
  const SharedInode inode = find_inode(path);
  if (!inode) return std::nullopt;
  const SparseBytes& bytes = inode->data.get_current();
  return FileStatus{inode->is_directory,  bytes.get_size(),
                    inode->link_count,    inode->first_stamp + bytes.get_modification_count(),
                    /*is_special=*/false, inode->is_executable};
}

std::vector<std::string> SimulatedFileSystem::list_directory(const Path& path) {
  const std::lock_guard lock(mutex_);
  const SharedInode directory = get_directory(path);
  std::vector<std::string> names;
  names.reserve(directory->entries.size());
  for (const auto& [name, inode] : directory->entries) names.push_back(name);
  return names;
}

bool SimulatedFileSystem::create_directory(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (find_inode(path)) return false;
  count_operation(path);
  apply_directory_change({make_entry_change(path, std::make_shared<Inode>(Inode{.is_directory = true}))});
  return true;
}

void SimulatedFileSystem::sync_directory(const Path& path) {
  const std::lock_guard lock(mutex_);
  const SharedInode directory = get_directory(path);
  count_operation(path);
  persist_directory_changes([&](const DirectoryChange& change) {
    return std::ranges::find(change, directory, &EntryChange::directory) != change.end();
  });
}

void SimulatedFileSystem::rename_path(const Path& from, const Path& to, RenameMode mode) {
  const std::lock_guard lock(mutex_);
  const SharedInode inode = get_inode(from);
  if (const SharedInode target = find_inode(to)) {
    if (mode == RenameMode::kNoReplace || !target->entries.empty()) {
      throw Error(ErrorCode::kAlreadyExists, "{}: File exists", to.string());
    }
    if (target == inode) return;  // POSIX: renaming a file onto its own hard link does nothing.
    if (target->is_directory != inode->is_directory) {
      throw Error(ErrorCode::kIo, "cannot rename {} to {}: only one is a directory", from.string(),
                  to.string());
    }
  }
  count_operation(from);
  apply_directory_change({make_entry_change(to, inode), make_entry_change(from, nullptr)});
}

bool SimulatedFileSystem::create_hard_link(const Path& existing_path, const Path& new_path) {
  const std::lock_guard lock(mutex_);
  const SharedInode inode = get_inode(existing_path);
  if (inode->is_directory) throw Error(ErrorCode::kIo, "{}: Is a directory", existing_path.string());
  if (find_inode(new_path)) throw Error(ErrorCode::kAlreadyExists, "{}: File exists", new_path.string());
  count_operation(new_path);
  apply_directory_change({make_entry_change(new_path, inode)});
  return true;
}

void SimulatedFileSystem::remove_path(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (!find_inode(path)) return;
  count_operation(path);
  apply_directory_change({make_entry_change(path, nullptr)});
}

std::string SimulatedFileSystem::get_volatile_id(const Path& path) {
  const std::scoped_lock lock(mutex_);
  return fmt::format("{}-{}", power_loss_count_, get_inode(path)->copy_count);
}

std::uint64_t SimulatedFileSystem::get_available_bytes(const Path& /*path*/) {
  const std::lock_guard lock(mutex_);
  if (!capacity_bytes_) return kUnlimitedAvailableBytes;
  return *capacity_bytes_ - std::min(*capacity_bytes_, get_used_bytes());
}

SimulatedFileSystem::SharedInode SimulatedFileSystem::find_inode(const Path& path, View view) const {
  const SharedInode* inode = &root_;
  for (const Path& component : path) {
    const std::string& name = component.native();
    if (name.empty() || name == "/" || name == ".") continue;
    const Entries& entries = (*inode)->get_entries(view);
    const auto entry = entries.find(name);
    if (entry == entries.end()) return nullptr;
    inode = &entry->second;
  }
  return *inode;
}

SimulatedFileSystem::SharedInode SimulatedFileSystem::get_inode(const Path& path) const {
  SharedInode inode = find_inode(path);
  if (!inode) throw Error(ErrorCode::kNotFound, "{}: No such file or directory", path.string());
  return inode;
}

SimulatedFileSystem::SharedInode SimulatedFileSystem::get_directory(const Path& path) const {
  SharedInode inode = get_inode(path);
  if (!inode->is_directory) throw Error(ErrorCode::kIo, "{}: Not a directory", path.string());
  return inode;
}

SimulatedFileSystem::EntryChange SimulatedFileSystem::make_entry_change(const Path& path,
                                                                        SharedInode inode) const {
  const Path entry_path = path.has_filename() ? path : path.parent_path();
  return {get_directory(entry_path.parent_path()), entry_path.filename().string(), std::move(inode)};
}

void SimulatedFileSystem::apply_directory_change(DirectoryChange change) {
  for (const EntryChange& entry : change) {
    Entries& entries = entry.directory->entries;
    if (entry.inode) ++entry.inode->link_count;
    if (const auto replaced = entries.find(entry.name); replaced != entries.end())
      unlink_inode(*replaced->second);
    update_entries(entries, entry);
  }
  unsynced_directory_changes_.push_back(std::move(change));
}

// A change that becomes durable implies the earlier changes to the same directory entries.
void SimulatedFileSystem::persist_directory_changes(
    const std::function<bool(const DirectoryChange&)>& is_selected) {
  std::set<std::pair<const Inode*, std::string>> persisted_entries;
  const auto is_persisted = [&](const EntryChange& entry) {
    return persisted_entries.contains({entry.directory.get(), entry.name});
  };
  std::for_each(
      unsynced_directory_changes_.rbegin(), unsynced_directory_changes_.rend(), [&](DirectoryChange& change) {
        if (!is_selected(change) && std::ranges::none_of(change, is_persisted)) return;
        for (const EntryChange& entry : change) {
          const bool is_latest = persisted_entries.emplace(entry.directory.get(), entry.name).second;
          if (is_latest) update_entries(entry.directory->durable_entries, entry);
        }
        change.clear();
      });
  std::erase_if(unsynced_directory_changes_, [](const DirectoryChange& change) { return change.empty(); });
}

void SimulatedFileSystem::unlink_inode(Inode& inode) {
  if (--inode.link_count > 0) return;
  for (const auto& [name, child] : inode.entries) unlink_inode(*child);
}

void SimulatedFileSystem::count_operation(const Path& path) {
  const std::uint64_t index = operation_count_++;
  if (failing_operations_.begin <= index && index < failing_operations_.end) {
    throw Error(ErrorCode::kIo, "{}: injected failure at operation_index={}", path.string(), index);
  }
}

}  // namespace obt
