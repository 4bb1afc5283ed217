// The object name by which a pull restores a visible push: objects/NODE/STREAM/SEQUENCE[/NAME].
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace obt {

inline constexpr std::string_view kRestorePrefix = "objects/";

struct RestorePath {
  std::string node_name;
  std::string stream;
  std::optional<std::uint64_t> sequence;  // nullopt for `latest`.
  std::string file_name;                  // Empty if the path ends with SEQUENCE.
};

// Returns nullopt for any other object name, which then names a shard.
std::optional<RestorePath> parse_restore_path(const std::string& object);
std::string explain_unknown_push(const std::string& object);

// What a token's prefixes must cover for a pull of `object`: the stream of a restore, or the name of a shard.
inline std::string get_access_name(const std::string& object) {
  const std::optional<RestorePath> path = parse_restore_path(object);
  return path ? path->stream : object;
}

}  // namespace obt
