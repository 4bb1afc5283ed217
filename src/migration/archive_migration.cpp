#include "migration/archive_migration.h"

#include "archive/recovery/archive_identity.h"
#include "archive/shards/shard_records.h"
#include "migration/unversioned_shards.h"

namespace obt {
namespace {

constexpr std::array kMigrationSteps{convert_unversioned_shards};

void exclude_earlier_releases(ObjectStore& store) {
  const StoreIdentity identity = read_store_identity(store);
  if (identity.format > kStoreFormat) {
    throw Error(ErrorCode::kUnavailable,
                "{} has format={}, but this release reads up to format={}: upgrade obt",
                store.format_location(kIdentityKey), *identity.format, kStoreFormat);
  }
  if (identity.ids.empty() || identity.format == kStoreFormat) return;
  // A full store must stay usable for `rm`. The caller finds the earlier format again, and repeats this.
  try_write([&] {
    // `archive copy` of release 0.3.0 ignores the ids, but first decodes every key that ends with ".commit".
    store.create_record("logs/commands/format.commit", as_bytes("OBTA\x03 This store needs a later obt.\n"));
    // Under some bucket policies, a replacement is a removal followed by a creation.
    for (const std::uint64_t id : identity.ids) create_id_copy(store, id);
    store.replace_record(kIdentityKey, encode_identity(identity.ids));
  });
}

}  // namespace

void migrate_archive(ObjectStore& store) {
  exclude_earlier_releases(store);
  for (const auto run_step : kMigrationSteps) run_step(store);
}

}  // namespace obt
