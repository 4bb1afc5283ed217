// The object name by which a pull restores a visible push: objects/NODE/STREAM/SEQUENCE[/NAME], or
// groups/GROUP/STEP/RANK.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "format/manifest/group_member.h"

namespace obt {

inline constexpr std::string_view kRestorePrefix = "objects/";

struct StepRank {
  StepSelector step;
  std::uint32_t rank = 0;
};

struct RestorePath {
  std::string node_name;
  std::string stream;
  std::optional<std::uint64_t> sequence;  // nullopt for `latest`.
  std::string file_name;                  // Empty if the path ends with SEQUENCE.
  std::optional<StepRank> step_rank;      // Then `stream` is the group, and the other members are empty.
};

std::optional<RestorePath> parse_restore_path(const std::string& object);  // Only below objects/.
// Returns nullopt for any other object name, which then names a shard.
std::optional<RestorePath> parse_restore_request(const std::string& object);
std::string explain_unknown_push(const std::string& object);

// What a token's prefixes must cover for a pull of `object`: the stream or group of a restore, or the name of
// a shard.
inline std::string get_access_name(const std::string& object) {
  const std::optional<RestorePath> path = parse_restore_request(object);
  return path ? path->stream : object;
}

}  // namespace obt
