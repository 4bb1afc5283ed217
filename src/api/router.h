// Authenticates API requests and dispatches them to their handlers.
#pragma once

#include "api/http_server.h"
#include "roles/node/node_runtime.h"

namespace obt {

HttpResponse route_request(NodeRuntime& node, const HttpRequest& request);

}  // namespace obt
