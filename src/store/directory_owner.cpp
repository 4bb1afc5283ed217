#include "store/directory_owner.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "core/block_io.h"
#include "core/error.h"
#include "core/file_operations.h"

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

}  // namespace

void claim_data_directory(FileSystem& file_system, const Path& directory, NodeId id, std::string_view name) {
  const Path path = directory / "node_id";
  const std::optional<NodeId> owner = read_owner(file_system, path);
  if (!owner) return replace_file_durably(file_system, path, as_bytes(format_owner(id)));
  if (owner != id) {
    throw Error(ErrorCode::kInvalidArgument,
                "{}: this data_directory belongs to the node with id {}, but {} has id {}", path.string(),
                *owner, name, id);
  }
}

}  // namespace obt
