#include "migration/legacy_tokens.h"

#include <nlohmann/json.hpp>

#include "base/platform/file_identity.h"

namespace obt {

bool is_legacy_token_file_valid(const Path& path, std::string_view content) {
  if (!is_modified_before_birth(path)) return true;
  const Path directory = path.parent_path();
  const auto identity = nlohmann::json::parse(content).value("directory_fingerprint", std::uint64_t{0});
  // 0.3.0 recorded no directory. A move copies `node_id` too.
  return identity == 0 ? is_modified_before_birth(directory / "node_id")
                       : identity != read_inode_identity(directory);
}

}  // namespace obt
