#include "custody/store/directory_owner.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/core/block_io.h"
#include "base/core/error.h"
#include "base/core/file_operations.h"

namespace obt {
namespace {

std::string format_owner(NodeId id) { return fmt::format("{}\n", id); }

std::optional<NodeId> read_owner(FileSystem& file_system, const Path& path) {
  if (!file_system.get_status(path)) return std::nullopt;
  Bytes bytes(kDiskBlockBytes);
  read_readable_blocks(*file_system.open_file(path, OpenMode::kRead, CacheMode::kBuffered), 0, bytes);
  const std::string_view text = as_text(bytes);
  NodeId id = kNoNode;
  std::from_chars(text.begin(), text.end(), id);
  if (text.starts_with(format_owner(id)) || text.starts_with(std::to_string(id) + '\0')) return id;
  spdlog::warn("event=block_repaired path={} offset=0", path.string());
  return std::nullopt;
}

bool is_owned_by(FileSystem& file_system, const Path& directory, NodeId id) try {
  return read_owner(file_system, directory / "node_id") == id;
} catch (const Error&) {
  return false;  // A file, or the directory of another user.
}

}  // namespace

void check_data_directory_renamed(FileSystem& file_system, const Path& directory, NodeId id,
                                  std::string_view name) {
  const Path parent = directory.parent_path();
  if (directory.filename() != name || parent.filename() != "data" || file_system.get_status(directory) ||
      !file_system.get_status(parent))
    return;
  for (const auto& child : file_system.list_directory(parent)) {
    if (!is_owned_by(file_system, parent / child, id)) continue;
    throw Error(ErrorCode::kInvalidArgument,
                "data_directory={} of {} does not exist, but {} belongs to its id {}. After a rename of the "
                "node, rename that directory too. To start without its transfers, create an empty one",
                directory.string(), name, (parent / child).string(), id);
  }
}

void reserve_data_directory(FileSystem& file_system, const Path& directory, NodeId id,
                            std::string_view name) {
  const Path path = directory / "node_id";
  const Path copy_path = directory / "node_id.copy";
  const std::optional<NodeId> owner = read_owner(file_system, path);
  const std::optional<NodeId> copied_owner = read_owner(file_system, copy_path);
  if (owner != id && copied_owner != id && (owner || copied_owner)) {
    throw Error(ErrorCode::kInvalidArgument,
                "{}: this data_directory belongs to the node with id {}, but {} has id {}",
                (owner ? path : copy_path).string(), owner ? *owner : *copied_owner, name, id);
  }
  try {
    if (owner != id) replace_file_durably(file_system, path, as_bytes(format_owner(id)));
    if (copied_owner != id) replace_file_durably(file_system, copy_path, as_bytes(format_owner(id)));
  } catch (const Error& error) {
    if (!file_system.get_status(path)) throw;
    spdlog::warn("the node's id has only one copy: {}", error.what());  // It must start on a full disk.
  }
}

}  // namespace obt
