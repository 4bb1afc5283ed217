// A transfer's priority is a register. Commands from the ground are ordered by their version, and a change in
// orbit follows the last command that its node has applied. See journal/priority-register.md.
#pragma once

#include "format/manifest/manifest.h"
#include "format/manifest/receipt.h"

namespace obt {

// The version of the commands in the command log's record at `position`. It is never 0.
inline std::uint64_t compute_priority_version(const LogPosition& position) {
  return (position.epoch << 28) + position.next_index + 1;
}

// Release 0.4.0 drew 64 random bits instead. Such a value precedes every version.
inline bool is_random_priority_version(std::uint64_t version) { return version >> 40 != 0; }

struct PriorityRegister {
  std::int32_t priority = 0;
  std::uint64_t version = 0;   // Of the last command. 0 if there was none.
  std::uint64_t revision = 0;  // Of a manifest with this priority and version. 0 for the command itself.

  bool is_newer_than(const PriorityRegister& other) const {
    if (version == other.version) return revision > other.revision;
    if (is_random_priority_version(
            other.version))  // Of two random values, only a command can be the later one.
      return version != 0 && (revision == 0 || !is_random_priority_version(version));
    return is_random_priority_version(version) ? other.version == 0 : version > other.version;
  }
};

// The lowest version that is newer than `priority`.
inline std::uint64_t compute_next_version(const PriorityRegister& priority) {
  return is_random_priority_version(priority.version) ? 1 : priority.version + 1;
}

inline PriorityRegister get_priority_register(const Manifest& manifest) {
  return {manifest.priority, manifest.priority_version, manifest.revision};
}

}  // namespace obt
