// The wait of an upload for a resource that others hold. Its client learns of it, and does not time out.
#pragma once

#include <condition_variable>

#include "api/http_server.h"

namespace obt {

// Blocks until `condition` is notified, or for a fraction of a second. Throws kUnavailable if the client has
// disconnected.
void wait_for_other_uploads(const HttpRequest& request, std::condition_variable& condition,
                            std::unique_lock<std::mutex>& lock);
bool has_queued_uploads();  // Whether an upload has waited within the last two seconds.

}  // namespace obt
