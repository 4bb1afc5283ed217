// The base of a delta, and the names under which its destination keeps it. See docs/compression.md.
#pragma once

#include "format/manifest/fragment.h"

namespace obt {

// A visible file, normally of the delta's own stream.
struct BaseFile {
  std::uint64_t sequence = 0;
  std::string name;
  std::uint64_t size_bytes = 0;
  Sha256Digest sha256{};
  bool is_directory = false;

  bool operator==(const BaseFile&) const = default;
  OBT_FIELDS(sequence, name, size_bytes, sha256, is_directory)
};

// A checkpoint that an orbital node holds, and the archive may hold too.
struct HeldBase {
  BaseFile file;
  std::string origin;  // Its key below objects/, or its shard's name. It may be empty for a shard.

  bool operator==(const HeldBase&) const = default;
  OBT_FIELDS(file, origin)
};

// A pulled base is a checkpoint that a node has pulled, as the base of its pushes. It belongs to no stream of
// pushes. Instead of a sequence number it has one from this range, which only one process uses.
inline constexpr std::uint64_t kFirstPulledBaseNumber = std::uint64_t{1} << 52;
inline constexpr const char* kPulledBaseStream = ".obt-base-pulled";

constexpr bool is_pulled_base(std::uint64_t sequence) { return sequence >= kFirstPulledBaseNumber; }

// SEQUENCE-SHA256. The hash keeps it unique if a restored store issues the sequence number again.
inline std::string format_base_label(std::uint64_t sequence, const Sha256Digest& sha256) {
  return fmt::format("{:08}-{}", sequence, format_hex(sha256));
}

// A lost base is sent again as a transfer of its own. Its stream is this prefix and the base's label, and its
// name is the base's stream.
inline constexpr std::string_view kSupplyStreamPrefix = ".obt-base-";
inline constexpr Duration kSupplyInterval = 10s;  // Outlasts the requests that were under way.

inline bool is_supply_stream(std::string_view stream) { return stream.starts_with(kSupplyStreamPrefix); }

inline void reject_reserved_name(std::string_view name) {
  if (is_supply_stream(name))
    throw Error(ErrorCode::kInvalidArgument, "names that start with \"{}\" are reserved",
                kSupplyStreamPrefix);
}

constexpr std::int32_t compute_supply_priority(std::int32_t delta_priority) {
  return std::min(delta_priority, INT32_MAX - 1) + 1;
}

inline std::string format_supply_stream(const BaseFile& base) {
  return std::string(kSupplyStreamPrefix) + format_base_label(base.sequence, base.sha256);
}

}  // namespace obt
