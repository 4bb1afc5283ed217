// Sees files appear below objects/ and the inboxes through inotify, without asking any node. Thread-safe.
#pragma once

#include <mutex>
#include <set>

#include "base/platform/file_descriptor.h"
#include "programs/lab/analysis/observation.h"
#include "programs/lab/runner/run_clock.h"

namespace obt {

class VisibilityWatcher {
 public:
  VisibilityWatcher(const ClusterConfig& cluster, RunClock& clock);

  void watch_directories();  // Blocks until the clock stops.
  std::set<std::size_t> get_visible_rows() const;
  // Moves the inbox of a stopped node to `destination`, so that its files outlive a wipe or a rollback.
  void move_inbox(NodeId node, const Path& destination);
  // Scans once more, then fills `files` and `unexpected_paths`. Hashing waits until now so that it does not
  // disturb the run; a file whose inode, size or modification time changed since it appeared is not intact.
  void collect_files(Observation& observation);

 private:
  // The tree of one inbox, or of objects/.
  struct Root {
    Path path;
    NodeId inbox_node = kNoNode;

    std::size_t get_file_depth() const { return inbox_node == kNoNode ? 4 : 3; }
  };
  struct Entry {
    const Root* root;
    Path path;
    std::size_t depth;  // 0 is the root's directory.

    Entry get_child(const Path& name) const { return {root, path / name, depth + 1}; }
  };
  using FileVersion = std::tuple<std::uint64_t, std::uint64_t, std::int64_t, std::int64_t>;
  struct SeenFile {
    ObservedFile file;
    FileVersion version;
  };

  static std::optional<FileVersion> read_file_version(const Path& path);
  void scan_roots();
  void handle_events();
  void visit_entry(const Entry& entry);
  void visit_directory(const Entry& directory);
  int add_watch(const Path& directory);
  void record_file(const Entry& entry, const FileVersion& version);

  const ClusterConfig& cluster_;
  RunClock& clock_;
  FileDescriptor inotify_;
  std::map<int, Root> roots_;  // By the watch descriptor of the root's parent.
  mutable std::mutex mutex_;
  std::map<int, Entry> directories_;  // By watch descriptor.
  std::map<std::string, SeenFile> files_;
  std::set<std::string> unexpected_paths_;
  std::set<std::size_t> visible_rows_;
};

}  // namespace obt
