// The state file of obt watch: which checkpoints are pending, pushed and skipped.
#pragma once

#include <map>

#include "cli/watch/checkpoint_scan.h"

namespace obt {

// Every change is durable on return. If the watcher crashes between a push and its record, the node
// recognizes the idempotency key.
class WatchState {
 public:
  explicit WatchState(Path path);

  bool is_done(const Checkpoint& checkpoint) const;  // Pushed or skipped.
  // The pending checkpoints that are not among `checkpoints`, under their own or another name.
  std::vector<Checkpoint> list_vanished(const std::vector<Checkpoint>& checkpoints) const;
  // The last write to the checkpoint that was pushed under `name`, or FileTime::min().
  FileTime get_pushed_write_time(const std::string& name) const;
  void set_pending(const std::vector<Checkpoint>& checkpoints);
  void mark_pushed(const Checkpoint& checkpoint, std::optional<FileTime> write_time = std::nullopt);
  void mark_skipped(const Checkpoint& checkpoint, std::string_view cause);
  // Like mark_skipped(), but the checkpoint is pushed if it returns.
  void mark_vanished(const Checkpoint& checkpoint, std::string_view cause);

 private:
  void load_line(std::string_view line, std::size_t line_number);
  void save_file() const;

  Path path_;
  std::set<std::string> done_keys_;
  std::vector<Checkpoint> pending_;                     // Only their names and keys are stored.
  std::map<std::string, FileTime> pushed_write_times_;  // Of directories, by escaped name.
  std::vector<std::string> skip_records_;
};

}  // namespace obt
