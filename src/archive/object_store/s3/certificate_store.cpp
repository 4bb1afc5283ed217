#include "archive/object_store/s3/certificate_store.h"

#include <openssl/ssl.h>
#include <openssl/x509_vfy.h>

#include "base/core/error.h"

namespace obt {

CertificateStore::CertificateStore(const std::string& extra_bundle_path)
    : store_(X509_STORE_new(), X509_STORE_free) {
  const CurlHandle handle = create_curl_handle();
  const char* default_bundle_path = nullptr;
  const char* default_directory = nullptr;
  curl_easy_getinfo(handle.get(), CURLINFO_CAINFO, &default_bundle_path);
  curl_easy_getinfo(handle.get(), CURLINFO_CAPATH, &default_directory);
  // Either default may be missing. The handshake then reports the certificate that it cannot verify.
  X509_STORE_load_file(store_.get(), default_bundle_path);
  X509_STORE_load_path(store_.get(), default_directory);
  X509_STORE_set_flags(store_.get(), X509_V_FLAG_PARTIAL_CHAIN);  // As in libcurl's own store.
  if (!extra_bundle_path.empty() && X509_STORE_load_file(store_.get(), extra_bundle_path.c_str()) != 1)
    throw Error(ErrorCode::kInvalidArgument, "cannot read PEM certificates from the CA bundle {}",
                extra_bundle_path);
}

void CertificateStore::configure_handle(CURL* handle) const {
  const curl_ssl_ctx_callback install_store = [](CURL*, void* context, void* user_data) {
    const auto* self = static_cast<const CertificateStore*>(user_data);
    SSL_CTX_set1_cert_store(static_cast<SSL_CTX*>(context), self->store_.get());
    return CURLE_OK;
  };
  curl_easy_setopt(handle, CURLOPT_SSL_CTX_FUNCTION, install_store);
  curl_easy_setopt(handle, CURLOPT_SSL_CTX_DATA, this);
  curl_easy_setopt(handle, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
}

}  // namespace obt
