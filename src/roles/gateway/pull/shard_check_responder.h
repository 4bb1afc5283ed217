// Tells orbital nodes the current content of shards.
#pragma once

#include "archive/publication/archive.h"
#include "custody/messaging/message_router.h"

namespace obt {

void serve_shard_checks(const NodeContext& context, MessageRouter& router, Archive& archive);

}  // namespace obt
