#include "base/security/api_credentials.h"

#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include "base/security/key_files.h"
#include "base/security/openssl_pointer.h"

namespace obt {
namespace {

constexpr std::size_t kReadBufferBytes = 256 * kKibibyte;  // One recv() then reads many TLS records.

std::shared_ptr<SSL_CTX> load_tls_context(const KeyPaths& paths) {
  check_private_file(paths.api_key);
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), kReadBufferBytes);
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });  // Never prompts.
  if (SSL_CTX_use_certificate_chain_file(context.get(), paths.api_certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), paths.api_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    throw Error(ErrorCode::kInvalidArgument, "cannot use {} with {}: {}", paths.api_certificate.string(),
                paths.api_key.string(), take_openssl_error());
  }
  return context;
}

}  // namespace

ApiCredentials load_api_credentials(const ClusterConfig& cluster, const NodeConfig& node) {
  ApiCredentials credentials{load_api_token(cluster, node)};
  try {
    if (node.serves_tls()) credentials.tls_context = load_tls_context(get_key_paths(cluster, node));
  } catch (const Error& error) {
    spdlog::error("the API at {} needs a TLS certificate, and none was loaded: {}", node.api, error.what());
  }
  return credentials;
}

}  // namespace obt
