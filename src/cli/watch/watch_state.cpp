#include "cli/watch/watch_state.h"

#include <algorithm>
#include <sstream>

#include "config/text_file.h"
#include "core/error.h"
#include "core/file_operations.h"
#include "platform/posix_file_system.h"

namespace obt {
namespace {

constexpr std::string_view kHeader = "obt-watch-state 2";
constexpr std::string_view kVersion1Header = "obt-watch-state 1";  // It has only the lines of done_keys_.

bool is_same_checkpoint(const Checkpoint& left, const Checkpoint& right) {
  return left.idempotency_key == right.idempotency_key || left.inode_key == right.inode_key;
}

}  // namespace

WatchState::WatchState(Path path) : path_(std::move(path)) {
  if (std::filesystem::exists(path_)) read_text_lines(path_, std::bind_front(&WatchState::load_line, this));
  try {
    save_file();
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}; name a writable state file with --state", error.what());
  }
}

bool WatchState::is_done(const Checkpoint& checkpoint) const {
  return done_keys_.contains(checkpoint.idempotency_key) || done_keys_.contains(checkpoint.inode_key);
}

std::vector<Checkpoint> WatchState::list_vanished(const std::vector<Checkpoint>& checkpoints) const {
  std::vector<Checkpoint> vanished = pending_;
  std::erase_if(vanished, [&](const Checkpoint& pending) {
    return std::ranges::any_of(checkpoints, std::bind_front(is_same_checkpoint, std::cref(pending)));
  });
  return vanished;
}

void WatchState::set_pending(const std::vector<Checkpoint>& checkpoints) {
  if (std::ranges::equal(pending_, checkpoints, is_same_checkpoint)) return;
  pending_ = checkpoints;
  save_file();
}

FileTime WatchState::get_pushed_write_time(const std::string& name) const {
  const auto entry = pushed_write_times_.find(escape_text(name));
  return entry == pushed_write_times_.end() ? FileTime::min() : entry->second;
}

void WatchState::mark_pushed(const Checkpoint& checkpoint, std::optional<FileTime> write_time) {
  if (write_time) pushed_write_times_[escape_text(checkpoint.name)] = *write_time;
  done_keys_.insert({checkpoint.idempotency_key, checkpoint.inode_key});
  std::erase_if(pending_, std::bind_front(is_same_checkpoint, checkpoint));
  save_file();
}

void WatchState::mark_skipped(const Checkpoint& checkpoint, std::string_view cause) {
  done_keys_.insert({checkpoint.idempotency_key, checkpoint.inode_key});
  mark_vanished(checkpoint, cause);
}

void WatchState::mark_vanished(const Checkpoint& checkpoint, std::string_view cause) {
  skip_records_.push_back(fmt::format("skipped {}: {}", escape_text(checkpoint.name), escape_text(cause)));
  std::erase_if(pending_, std::bind_front(is_same_checkpoint, checkpoint));
  save_file();
}

void WatchState::load_line(std::string_view line, std::size_t line_number) {
  if (line_number == 1) {
    if (line != kHeader && line != kVersion1Header)
      throw Error(ErrorCode::kMalformedData, "expected '{}'", kHeader);
    return;
  }
  std::istringstream fields{std::string(line)};
  std::string first_field;
  fields >> first_field;
  if (first_field == "skipped") {
    skip_records_.emplace_back(line);
  } else if (first_field == "pending") {
    Checkpoint& checkpoint = pending_.emplace_back();
    std::getline(fields >> checkpoint.idempotency_key >> checkpoint.inode_key >> std::ws, checkpoint.name);
  } else if (first_field == "written") {
    FileTime::rep time = 0;
    std::string name;
    if (std::getline(fields >> time >> std::ws, name))
      pushed_write_times_[name] = FileTime(FileTime::duration(time));
  } else if (!first_field.empty()) {
    done_keys_.insert(first_field);
  }
}

void WatchState::save_file() const {
  std::string text = std::string(kHeader) + '\n';
  for (const std::string& key : done_keys_) text += key + '\n';
  for (const std::string& record : skip_records_) text += record + '\n';
  for (const auto& [name, time] : pushed_write_times_)
    text += fmt::format("written {} {}\n", time.time_since_epoch().count(), name);
  for (const Checkpoint& checkpoint : pending_) {
    text += fmt::format("pending {} {} {}\n", checkpoint.idempotency_key, checkpoint.inode_key,
                        escape_text(checkpoint.name));
  }
  PosixFileSystem file_system;
  replace_file_durably(file_system, path_, as_bytes(text));
}

}  // namespace obt
