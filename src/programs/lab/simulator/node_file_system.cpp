#include "programs/lab/simulator/node_file_system.h"

#include "base/core/error.h"

namespace obt {

bool is_below(const Path& path, const Path& directory) {
  const std::string& text = path.native();
  const std::size_t length = directory.native().size();
  return text.starts_with(directory.native()) && (text.size() == length || text[length] == '/');
}

NodeFileSystem::NodeFileSystem(SimulatedFileSystem& disk, SimulatedFileSystem& store_disk,
                               Path store_directory, CreationObserver observer)
    : disk_(disk),
      store_disk_(store_disk),
      store_directory_(std::move(store_directory)),
      observer_(std::move(observer)) {}

SimulatedFileSystem& NodeFileSystem::select_disk(const Path& path) const {
  return is_store_path(path) ? store_disk_ : disk_;
}

SimulatedFileSystem& NodeFileSystem::access_disk(const Path& path) const {
  if (is_process_killed_ || (!is_store_reachable_ && is_store_path(path)))
    throw Error(ErrorCode::kIo, "cannot access {}: Host is down", path.string());
  return select_disk(path);
}

std::unique_ptr<File> NodeFileSystem::open_file(const Path& path, OpenMode mode, CacheMode cache_mode) {
  std::unique_ptr<File> file = access_disk(path).open_file(path, mode, cache_mode);
  if (mode == OpenMode::kCreateIfMissing || mode == OpenMode::kCreateExclusive) observer_(path);
  return file;
}

void NodeFileSystem::rename_path(const Path& from, const Path& to, RenameMode mode) {
  if (&select_disk(from) != &select_disk(to)) {
    throw Error(ErrorCode::kIo, "cannot rename {} to {}: Invalid cross-device link", from.string(),
                to.string());
  }
  const auto apply = [&] {
    access_disk(to).rename_path(from, to, mode);
    observer_(to);
  };
  if (!run_store_change_ || !is_store_path(to)) return apply();
  const bool is_record = !access_disk(from).get_status(from).value_or(FileStatus()).is_directory;
  run_store_change_({to, is_record && mode == RenameMode::kNoReplace, apply});
}

bool NodeFileSystem::create_hard_link(const Path& existing_path, const Path& new_path) {
  if (&select_disk(existing_path) != &select_disk(new_path)) return false;
  access_disk(new_path).create_hard_link(existing_path, new_path);
  observer_(new_path);
  return true;
}

}  // namespace obt
