// The trusted CA certificates, parsed once for all connections. libcurl would parse them for each handle, and
// concurrent handshakes would then exceed the connect timeout (journal/s3-gateway.md).
#pragma once

#include <openssl/types.h>

#include "archive/object_store/s3/curl_handle.h"

namespace obt {

class CertificateStore {
 public:
  // Loads libcurl's default CAs, and those in extra_bundle_path unless it is empty. Throws kInvalidArgument.
  explicit CertificateStore(const std::string& extra_bundle_path);

  void configure_handle(CURL* handle) const;  // Thread-safe.

 private:
  std::unique_ptr<X509_STORE, void (*)(X509_STORE*)> store_;
};

}  // namespace obt
