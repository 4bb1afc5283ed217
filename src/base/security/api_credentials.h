// What a node's API needs from the node's key directory.
#pragma once

#include <openssl/types.h>

#include "base/config/cluster_config.h"

namespace obt {

struct ApiCredentials {
  std::string node_token;
  // Null if the API is plain HTTP, or its certificate is unusable. That is logged and not thrown, because a
  // node delivers without its API.
  std::shared_ptr<SSL_CTX> tls_context;
};

ApiCredentials load_api_credentials(const ClusterConfig& cluster, const NodeConfig& node);

}  // namespace obt
