#include "archive/object_store/identity_record.h"

namespace obt {

void create_id_copy(ObjectStore& store, std::uint64_t id) {
  store.create_record(fmt::format("{}/{:016x}", kIdCopiesKey, id), encode_record(id));
}

void upgrade_identity_record(ObjectStore& store) {
  constexpr std::uint64_t kPlaceholderId = 0x040;  // Release 0.3.0 prints it in its problem.
  std::optional<IdentityRecord> record = load_intact_record<IdentityRecord>(store, kIdentityKey);
  if (!record || !record->upgraded_ids.empty()) return;
  // Under some bucket policies, a replacement is a removal followed by a creation.
  for (const std::uint64_t id : record->ids) create_id_copy(store, id);
  record->upgraded_ids = std::exchange(record->ids, {kPlaceholderId});
  store.replace_record(kIdentityKey, encode_record(*record));
}

}  // namespace obt
