#include "base/security/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sodium/randombytes.h>

#include <algorithm>

#include "base/security/openssl_pointer.h"

namespace obt {
namespace {

constexpr std::string_view kAuthorityName = "obt API authority";
constexpr int kValidityDays = 3650;  // An orbital node's files are hard to replace.
constexpr int kAuthorityValidityDays = 3 * kValidityDays;
constexpr int kBackdatedDays = 30;  // For clients whose clocks are behind.
constexpr Duration kRenewalPeriod = 365 * 24h;

void check_openssl_call(bool is_success, std::string_view operation) {
  if (!is_success) throw Error(ErrorCode::kInvalidArgument, "cannot {}: {}", operation, take_openssl_error());
}

OpensslPointer<BIO> open_text(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all};
}

// Both return null for invalid text.
OpensslPointer<X509> parse_certificate(const std::string& text) {
  return {PEM_read_bio_X509(open_text(text).get(), nullptr, nullptr, nullptr), X509_free};
}
OpensslPointer<EVP_PKEY> parse_private_key(const std::string& text) {
  return {PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
}

std::string format_pem(const std::function<int(BIO*)>& write) {
  const OpensslPointer<BIO> stream(BIO_new(BIO_s_mem()), BIO_free_all);
  check_openssl_call(write(stream.get()) == 1, "encode PEM text");
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(stream.get(), &data));
  return {data, size};
}

bool is_ip_address(const std::string& host) {
  return OpensslPointer<ASN1_OCTET_STRING>(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free) != nullptr;
}

// The certificate is self-signed if `issuer` and issuer_key are null.
CertifiedKey create_certificate(const std::string& common_name, int validity_days,
                                const std::vector<std::pair<int, std::string>>& extensions, X509* issuer,
                                EVP_PKEY* issuer_key) {
  const OpensslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const OpensslPointer<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  if (issuer == nullptr) std::tie(issuer, issuer_key) = std::pair(certificate, key.get());
  std::uint64_t serial_number = 0;
  randombytes_buf(&serial_number, sizeof serial_number);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number);
  X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
  X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                             as_bytes(common_name).data(), static_cast<int>(common_name.size()), -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509_set_pubkey(certificate, key.get());
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpensslPointer<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()),
                                                   X509_EXTENSION_free);
    check_openssl_call(extension && X509_add_ext(certificate, extension.get(), -1) == 1, "certify " + value);
  }
  check_openssl_call(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign a certificate");
  return {format_pem([&](BIO* stream) { return PEM_write_bio_X509(stream, certificate); }),
          format_pem([&](BIO* stream) {
            return PEM_write_bio_PrivateKey(stream, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

bool is_issued_by_keygen(const X509* certificate) {
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_issuer_name(certificate), NID_commonName, name.data(), name.size());
  return name.data() == kAuthorityName;
}

}  // namespace

CertifiedKey create_certificate_authority() {
  return create_certificate(std::string(kAuthorityName), kAuthorityValidityDays,
                            {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign"},
                             {NID_subject_key_identifier, "hash"}},
                            nullptr, nullptr);
}

CertifiedKey issue_server_certificate(const CertifiedKey& authority, const std::set<std::string>& hosts) {
  const auto issuer = parse_certificate(authority.certificate);
  const auto issuer_key = parse_private_key(authority.private_key);
  check_openssl_call(issuer && issuer_key && X509_check_private_key(issuer.get(), issuer_key.get()) == 1,
                     "use api_ca.pem with api_ca_key.pem");
  std::string names;
  for (const std::string& host : hosts)
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", is_ip_address(host) ? "IP" : "DNS", host);
  return create_certificate("obt node", kValidityDays,
                            {{NID_basic_constraints, "critical,CA:FALSE"},
                             {NID_key_usage, "critical,digitalSignature"},
                             {NID_ext_key_usage, "serverAuth"},
                             {NID_subject_key_identifier, "hash"},
                             {NID_authority_key_identifier, "keyid"},
                             {NID_subject_alt_name, names}},
                            issuer.get(), issuer_key.get());
}

bool is_certificate_outdated(const CertifiedKey& server, const std::string& authority_certificate,
                             const std::set<std::string>& hosts) {
  const auto certificate = parse_certificate(server.certificate);
  if (!certificate) return server.certificate.empty();
  if (!is_issued_by_keygen(certificate.get())) return false;
  const auto issuer = parse_certificate(authority_certificate);
  const auto key = parse_private_key(server.private_key);
  const auto has_host = [&](const std::string& host) {
    return (is_ip_address(host)
                ? X509_check_ip_asc(certificate.get(), host.c_str(), 0)
                : X509_check_host(certificate.get(), host.data(), host.size(), 0, nullptr)) == 1;
  };
  std::time_t renewal_time =
      std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() + kRenewalPeriod);
  return !issuer || !key || X509_verify(certificate.get(), X509_get0_pubkey(issuer.get())) != 1 ||
         X509_check_private_key(certificate.get(), key.get()) != 1 ||
         X509_cmp_time(X509_get0_notAfter(certificate.get()), &renewal_time) < 0 ||
         !std::ranges::all_of(hosts, has_host);
}

std::set<std::string> list_api_hosts(const NodeConfig& node) {
  std::set<std::string> hosts{parse_host_port(node.api).host};
  if (hosts.contains("0.0.0.0") || hosts.contains("::")) {
    hosts.insert({"localhost", "127.0.0.1", "::1"});
    for (const std::string& address : {node.listen, node.ground_address}) {
      if (!address.empty()) hosts.insert(parse_host_port(address).host);
    }
  }
  if (!node.api_url.empty()) hosts.insert(parse_host_port(parse_api_url(node.api_url).address).host);
  return hosts;
}

}  // namespace obt
