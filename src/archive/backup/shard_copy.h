// The part of an archive's copy that copies and removes shards.
#pragma once

#include "archive/backup/store_copier.h"

namespace obt {

void copy_shards(StoreCopier& copier);  // Blocks and throws Error.

}  // namespace obt
