// The records that say which archive a store holds, and in which epoch. Only an operator's command writes
// them. Every function blocks and throws Error.
#pragma once

#include "config/cluster_config.h"
#include "object_store/record_log.h"

namespace obt {

inline constexpr const char* kIdentityKey = "identity/archive";
// The name of its child is a second copy of the id, in case the identity record is lost or unreadable.
inline constexpr const char* kIdCopiesKey = "identity/ids";
inline constexpr const char* kEpochsKey = "identity/epochs";

// Random. An archive has one; earlier releases added those of the archives that it replaced.
using ArchiveIds = std::vector<std::uint64_t>;

std::string format_id_copy_key(std::uint64_t id);
ArchiveIds read_archive_ids(ObjectStore& store);  // Empty if the store is not formatted.
// Gives the store an identity unless it has one, and returns it. Refuses if config.id names another.
std::uint64_t format_archive(const ArchiveConfig& config, FileSystem& file_system, RandomSource& random);

std::uint64_t read_epoch_number(ObjectStore& store);
std::optional<Epoch> read_epoch(ObjectStore& store, std::uint64_t number);  // nullopt if it is damaged.
// Accepts the store as it is, in an epoch above its last and above those of `receipts`. The logs of
// `receipts` are searched for damaged records. closed_logs are listed even if the store lacks them.
void begin_epoch(ObjectStore& store, std::set<std::string> closed_logs, std::span<const Receipt> receipts);

}  // namespace obt
