// The records that say which archive a store holds, and in which epoch. Only an operator's command writes
// them. Every function blocks and throws Error.
#pragma once

#include "archive/object_store/identity_record.h"
#include "archive/object_store/record_log.h"
#include "base/config/cluster_config.h"

namespace obt {

inline constexpr const char* kEpochsKey = "identity/epochs";
// `obt archive copy` trusts a destination that has this record, so a gateway removes it from its store.
inline constexpr const char* kCopyCursorKey = "probes/copy-cursor";

struct StoreIdentity {
  ArchiveIds ids;                       // Empty if the store is not formatted.
  std::optional<std::uint64_t> format;  // Unknown if only the copies of the ids are readable.

  // migrated_format is the format that the store had after the caller's last migration.
  bool has_usable_format(std::uint64_t migrated_format) const {
    return !format || format == kStoreFormat || format == migrated_format;
  }
};

StoreIdentity read_store_identity(ObjectStore& store);
inline ArchiveIds read_archive_ids(ObjectStore& store) { return read_store_identity(store).ids; }
// Gives the store an identity unless it has one, and returns it. Refuses if config.id names another.
std::uint64_t format_archive(const ArchiveConfig& config, FileSystem& file_system, RandomSource& random);

std::uint64_t read_epoch_number(ObjectStore& store);
std::optional<Epoch> read_epoch(ObjectStore& store, std::uint64_t number);  // nullopt if it is damaged.
// Accepts the store as it is, in an epoch above its last and above those of `receipts`. The logs of
// `receipts` are searched for damaged records. closed_logs are listed even if the store lacks them.
void begin_epoch(ObjectStore& store, std::set<std::string> closed_logs, std::span<const Receipt> receipts,
                 bool is_promotion = false);

}  // namespace obt
