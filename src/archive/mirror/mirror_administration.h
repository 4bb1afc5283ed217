// The operator's changes of a mirror's role. They need no running node, block, and throw Error. A call that
// has failed may be repeated.
#pragma once

#include "archive/mirror/mirror_state.h"
#include "base/core/random.h"
#include "format/manifest/receipt.h"

namespace obt {

// With kForced, the operator has declared that whatever only the other store has is lost or unwanted.
enum class RoleChange { kChecked, kForced };

// Makes config.mirror the mirror of the formatted config.store, unless it is that already. It detaches any
// other mirror, and returns what detach_mirror() does. is_new_archive: no cluster file names the archive yet,
// so no gateway has used it.
std::string attach_mirror(const ArchiveConfig& config, bool is_new_archive, RoleChange change,
                          FileSystem& file_system, RandomSource& random);

// Lets the gateways confirm without their mirror. Returns why the mirror itself has no record of that, or "".
std::string detach_mirror(const ArchiveConfig& config, RoleChange change, FileSystem& file_system,
                          RandomSource& random);

// Call it before a new epoch accepts the primary as it is. Throws if its mirror may have records that it
// lacks. failed_receipts are the known losses.
void require_no_better_mirror(const ArchiveConfig& config, std::span<const Receipt> failed_receipts,
                              FileSystem& file_system, RandomSource& random);

// `destination` is a copy of `source`. If that has a mirror or is one, gateways that use `destination`
// confirm nothing until attach_mirror() or detach_mirror(). They leave that mirror unchanged, since `source`
// may be in use.
void copy_mirror_role(const ArchiveConfig& source_config, ObjectStore& source, ObjectStore& destination);

// nullopt unless config.store is a complete mirror.
std::optional<MirrorState> read_promotable_state(const ArchiveConfig& config, FileSystem& file_system,
                                                 RandomSource& random);
// Reads the primary that mirror_state names. Returns whether it confirms without that mirror, or nullopt if
// that location holds no primary of the archive.
std::optional<bool> is_mirror_outdated(const MirrorState& mirror_state, std::uint64_t archive_id,
                                       FileSystem& file_system, RandomSource& random);
// Whether `state` is of a primary whose mirror was promoted. An unreadable mirror was not.
bool is_superseded(const MirrorState& state, FileSystem& file_system, RandomSource& random);

// Makes cluster.archive.store, which is a complete mirror, the primary. Its former primary can then confirm
// and release nothing.
void promote_mirror(const ClusterConfig& cluster, RoleChange change, FileSystem& file_system,
                    RandomSource& random);

}  // namespace obt
