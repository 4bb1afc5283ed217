// Tells orbital nodes the current content of shards.
#pragma once

#include "messaging/message_router.h"
#include "publication/archive.h"

namespace obt {

void serve_shard_checks(const NodeContext& context, MessageRouter& router, Archive& archive);

}  // namespace obt
