// Filler records below reserve/, whose space a full store gives to the records that finish a batch, a
// recovery or a deletion. Functions block and throw Error. See journal/space-reservations.md.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

// Creates the missing filler records. Throws kStorageExhausted if they do not fit.
void fill_store_reserve(ObjectStore& store);
// Repeats `write` while it throws kStorageExhausted and a filler record can be removed.
void write_using_reserve(ObjectStore& store, const BlockingJob& write);

}  // namespace obt
