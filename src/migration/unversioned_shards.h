// Releases up to 0.3.0 kept one record for each name, payload and checkpoint, and replaced it in place.
// Release 0.4.0 read those beside its versions and revisions, and wrote them while a gateway of 0.3.0 shared
// the store.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

// A step of migrate_archive(). Each such record gets a version or revision below those of all later puts.
void convert_unversioned_shards(ObjectStore& store);

}  // namespace obt
