// The operator's changes of a mirror's role. They need no running node, block, and throw Error. A call that
// has failed may be repeated.
#pragma once

#include "base/config/cluster_config.h"
#include "base/core/random.h"

namespace obt {

// Makes config.mirror the mirror of the formatted config.store, instead of any other. Returns false if it
// was that already. is_new_archive: no cluster file names the archive yet, so no gateway has used it.
bool attach_mirror(const ArchiveConfig& config, bool is_new_archive, FileSystem& file_system,
                   RandomSource& random);

// Lets the gateways confirm without their mirror. Returns why the mirror itself has no record of that, or "".
std::string detach_mirror(const ArchiveConfig& config, FileSystem& file_system, RandomSource& random);

// Makes cluster.archive.store, which is a complete mirror, the primary. Its former primary can then confirm
// and release nothing.
void promote_mirror(const ClusterConfig& cluster, FileSystem& file_system, RandomSource& random);

}  // namespace obt
