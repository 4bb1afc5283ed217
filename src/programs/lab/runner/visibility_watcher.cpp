#include "programs/lab/runner/visibility_watcher.h"

#include <poll.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include "base/core/parallel_jobs.h"
#include "base/platform/posix_file_system.h"
#include "format/content/bulk_file.h"
#include "format/manifest/hash_chain.h"
#include "programs/lab/analysis/visible_path.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

namespace fs = std::filesystem;

constexpr int kStopPollMilliseconds = 50;

Sha256Digest hash_file(const Path& path) {
  PosixFileSystem file_system;
  return compute_streamed_sha256(
      [&](const ByteSink& sink) { BulkReader(file_system, path, CacheMode::kDirect).read_to_end(sink); });
}

}  // namespace

VisibilityWatcher::VisibilityWatcher(const ClusterConfig& cluster, RunClock& clock)
    : cluster_(cluster),
      clock_(clock),
      inotify_(inotify_init1(IN_CLOEXEC | IN_NONBLOCK), "create an inotify instance") {
  if (const Path store = cluster.archive.store; store.is_absolute())
    roots_[add_watch(store)] = {store / "objects"};
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kOrbital)
      roots_[add_watch(node.data_directory)] = {node.data_directory / "inbox", node.id};
  }
  scan_roots();
}

void VisibilityWatcher::watch_directories() {
  while (!clock_.is_stopped()) {
    pollfd request{.fd = inotify_.get(), .events = POLLIN};
    if (poll(&request, 1, kStopPollMilliseconds) <= 0) continue;
    const std::scoped_lock lock(mutex_);
    handle_events();
  }
}

std::set<std::size_t> VisibilityWatcher::get_visible_rows() const {
  const std::scoped_lock lock(mutex_);
  return visible_rows_;
}

void VisibilityWatcher::move_inbox(NodeId node, const Path& destination) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(roots_, node, [](const auto& each) { return each.second.inbox_node; });
  if (entry == roots_.end() || !fs::exists(entry->second.path)) return;
  const Root& root = entry->second;
  visit_entry({&root, root.path, 0});
  fs::create_directories(destination.parent_path());
  fs::rename(root.path, destination);
  const std::string prefix = root.path / "";
  for (auto file = files_.lower_bound(prefix); file != files_.end() && file->first.starts_with(prefix);) {
    auto handle = files_.extract(file++);
    handle.key() = handle.mapped().file.path = destination / handle.key().substr(prefix.size());
    files_.insert(std::move(handle));
  }
}

void VisibilityWatcher::collect_files(Observation& observation) {
  const std::scoped_lock lock(mutex_);
  scan_roots();
  std::vector<ObservedFile> files;
  files.reserve(files_.size());
  for (const auto& [path, seen] : files_) files.push_back(seen.file);
  run_parallel_jobs(files.size(), [&](std::size_t index) {
    ObservedFile& file = files[index];
    const std::optional<FileVersion> version = read_file_version(file.path);
    file.is_intact_at_end = version == files_.at(file.path).version;
    if (version) file.sha256 = hash_file(file.path);
  });
  std::ranges::move(files, std::back_inserter(observation.files));
  std::ranges::copy(unexpected_paths_, std::back_inserter(observation.unexpected_paths));
}

auto VisibilityWatcher::read_file_version(const Path& path) -> std::optional<FileVersion> {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return FileVersion{status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

void VisibilityWatcher::scan_roots() {
  for (const auto& [descriptor, root] : roots_) {
    if (fs::exists(root.path)) visit_entry({&root, root.path, 0});
  }
}

void VisibilityWatcher::handle_events() {
  alignas(inotify_event) std::array<char, 64 * kKibibyte> buffer;
  const ssize_t size = read(inotify_.get(), buffer.data(), buffer.size());
  for (ssize_t offset = 0; offset < size;) {
    const auto& event = *reinterpret_cast<const inotify_event*>(buffer.data() + offset);
    offset += sizeof event + event.len;
    if (event.mask & IN_Q_OVERFLOW) scan_roots();
    if (event.len == 0) continue;
    if (const auto root = roots_.find(event.wd); root == roots_.end()) {
      visit_entry(directories_.at(event.wd).get_child(event.name));
    } else if (root->second.path.filename() == event.name) {
      visit_entry({&root->second, root->second.path, 0});
    }
  }
}

void VisibilityWatcher::visit_entry(const Entry& entry) {
  if (entry.depth < entry.root->get_file_depth()) {
    if (fs::is_directory(entry.path)) return visit_directory(entry);
  } else if (const std::optional<FileVersion> version = read_file_version(entry.path)) {
    return record_file(entry, *version);
  }
  if (fs::exists(entry.path)) unexpected_paths_.insert(entry.path);
}

void VisibilityWatcher::visit_directory(const Entry& directory) {
  // A sequence directory normally appears with its file, and then needs none of the limited watches.
  const bool is_complete =
      directory.depth + 1 == directory.root->get_file_depth() && !fs::is_empty(directory.path);
  if (!is_complete) directories_.insert_or_assign(add_watch(directory.path), directory);
  const auto list_names = [&] { return PosixFileSystem().list_directory(directory.path); };
  for (const std::string& name : list_names_without_gaps(list_names)) visit_entry(directory.get_child(name));
}

int VisibilityWatcher::add_watch(const Path& directory) {
  const std::string operation = fmt::format("watch {} (see fs.inotify.max_user_watches)", directory.string());
  return check_system_call(inotify_add_watch(inotify_.get(), directory.c_str(), IN_CREATE | IN_MOVED_TO),
                           operation);
}

void VisibilityWatcher::record_file(const Entry& entry, const FileVersion& version) {
  std::optional<ObservedFile> file = parse_visible_path(cluster_, entry.path, entry.root->inbox_node);
  if (!file) {
    unexpected_paths_.insert(entry.path);
    return;
  }
  file->time = clock_.get_time();
  if (const auto row_index = parse_transfer_name(file->name)) visible_rows_.insert(*row_index);
  files_.try_emplace(entry.path, SeenFile{*file, version});
}

}  // namespace obt
