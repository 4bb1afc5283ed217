#include "archive/object_store/identity_record.h"

namespace obt {

void create_id_copy(ObjectStore& store, std::uint64_t id) {
  store.create_record(fmt::format("{}/{:016x}", kIdCopiesKey, id), encode_record(id));
}

}  // namespace obt
