// Fault injection, snapshots and inspection for SimulatedFileSystem.
#include <unordered_set>

#include "base/simulation/simulated_file_system.h"

namespace obt {

void SimulatedFileSystem::simulate_power_loss(PowerLossMode mode) {
  const std::lock_guard lock(mutex_);
  const auto draw_survival_probability = [&] {
    return mode == PowerLossMode::kDropAll ? 0 : random_.draw_element<double>({0, 0.5, 0.5, 1});
  };
  const double directory_probability = draw_survival_probability();
  persist_directory_changes([&](const DirectoryChange&) { return random_.draw_bool(directory_probability); });
  unsynced_directory_changes_.clear();
  for (std::vector<Inode*> stack{root_.get()}; !stack.empty();) {
    Inode& inode = *stack.back();
    stack.pop_back();
    inode.entries = inode.durable_entries;
    inode.data.simulate_power_loss(random_, draw_survival_probability());
    for (const auto& [name, child] : inode.entries) stack.push_back(child.get());
  }
  restore_snapshot(take_snapshot());  // Recomputes the link counts.
  ++power_loss_count_;
  clear_failures();
}

std::uint64_t SimulatedFileSystem::get_operation_count() const {
  const std::lock_guard lock(mutex_);
  return operation_count_;
}

void SimulatedFileSystem::fail_from_operation(std::uint64_t operation_index) {
  const std::lock_guard lock(mutex_);
  failing_operations_ = {operation_index, UINT64_MAX};
}

void SimulatedFileSystem::fail_operation(std::uint64_t operation_index) {
  const std::lock_guard lock(mutex_);
  failing_operations_ = {operation_index, operation_index + 1};
}

void SimulatedFileSystem::fail_next_syncs(std::uint64_t sync_count) {
  const std::lock_guard lock(mutex_);
  failing_sync_count_ = sync_count;
}

void SimulatedFileSystem::clear_failures() {
  const std::lock_guard lock(mutex_);
  failing_operations_ = {};
  failing_sync_count_ = 0;
}

void SimulatedFileSystem::set_capacity(std::optional<std::uint64_t> capacity_bytes) {
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
}

std::uint64_t SimulatedFileSystem::get_used_bytes() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t used_bytes = 0;
  std::unordered_set<const Inode*> counted_inodes;
  for (std::vector<const Inode*> stack{root_.get()}; !stack.empty();) {
    const Inode& inode = *stack.back();
    stack.pop_back();
    if (counted_inodes.insert(&inode).second) used_bytes += inode.data.get_current().get_allocated_bytes();
    for (const auto& [name, child] : inode.entries) stack.push_back(child.get());
  }
  return used_bytes;
}

void SimulatedFileSystem::flip_bit(const Path& path, std::uint64_t offset) {
  const std::lock_guard lock(mutex_);
  get_inode(path)->data.flip_bit(offset);
}

void SimulatedFileSystem::damage_block(const Path& path, std::uint64_t offset, BlockFault fault) {
  const std::lock_guard lock(mutex_);
  Inode& inode = *get_inode(path);
  offset -= offset % SparseBytes::kPageBytes;
  Bytes page(SparseBytes::kPageBytes);
  if (fault == BlockFault::kGarbage) random_.fill_bytes(page);
  inode.data.overwrite_page(offset, page);
  if (fault == BlockFault::kUnreadable) inode.unreadable_ranges.add_range({offset, offset + page.size()});
}

void SimulatedFileSystem::set_unreadable_ranges(const Path& path, const IntervalSet& ranges) {
  const std::lock_guard lock(mutex_);
  get_inode(path)->unreadable_ranges = ranges;
}

SimulatedFileSystem::Snapshot SimulatedFileSystem::take_snapshot(const Path& path) const {
  return copy_path(path, View::kCurrent);
}

SimulatedFileSystem::Snapshot SimulatedFileSystem::take_durable_snapshot(const Path& path) const {
  return copy_path(path, View::kDurable);
}

void SimulatedFileSystem::restore_snapshot(const Snapshot& snapshot, const Path& path) {
  const std::lock_guard lock(mutex_);
  std::map<const Inode*, SharedInode> copies;
  const SharedInode inode = snapshot ? copy_tree(*snapshot, View::kCurrent, copies) : nullptr;
  if (find_inode(path) == root_) {
    root_ = inode ? inode : std::make_shared<Inode>(Inode{.is_directory = true});
    unsynced_directory_changes_.clear();
    return;
  }
  apply_directory_change({make_entry_change(path, inode)});
  persist_directory_changes(
      [&](const DirectoryChange& change) { return &change == &unsynced_directory_changes_.back(); });
}

void SimulatedFileSystem::visit_files(
    const Path& path, const std::function<void(const Path&, const SparseBytes&)>& visitor) const {
  const std::lock_guard lock(mutex_);
  const SharedInode inode = find_inode(path);
  if (!inode) return;
  if (!inode->is_directory) visitor(path, inode->data.get_current());
  for (const auto& [name, child] : inode->entries) visit_files(path / name, visitor);
}

// `copies` preserves hard links within the tree.
SimulatedFileSystem::SharedInode SimulatedFileSystem::copy_tree(const Inode& inode, View view,
                                                                std::map<const Inode*, SharedInode>& copies) {
  SharedInode& copy = copies[&inode];
  if (copy) return copy;
  copy = std::make_shared<Inode>();
  copy->is_executable = inode.is_executable;
  copy->is_directory = inode.is_directory;
  copy->first_stamp = inode.first_stamp;
  copy->copy_count = inode.copy_count + 1;
  copy->unreadable_ranges = inode.unreadable_ranges;
  copy->data =
      SimulatedFileData(view == View::kCurrent ? inode.data.get_current() : inode.data.get_durable());
  for (const auto& [name, child] : inode.get_entries(view))
    copy->entries[name] = copy_tree(*child, view, copies);
  for (const auto& [name, child] : copy->entries) ++child->link_count;
  copy->durable_entries = copy->entries;
  return copy;
}

SimulatedFileSystem::Snapshot SimulatedFileSystem::copy_path(const Path& path, View view) const {
  const std::lock_guard lock(mutex_);
  const SharedInode inode = find_inode(path, view);
  std::map<const Inode*, SharedInode> copies;
  return inode ? copy_tree(*inode, view, copies) : nullptr;
}

}  // namespace obt
