// The X.509 certificates that `obt keygen` issues for the nodes' APIs. Certificates and keys are PEM text.
#pragma once

#include <set>

#include "base/config/cluster_config.h"

namespace obt {

struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

CertifiedKey create_certificate_authority();
// `hosts` are DNS names and IP addresses. Throws kInvalidArgument if `authority` is damaged.
CertifiedKey issue_server_certificate(const CertifiedKey& authority, const std::set<std::string>& hosts);
// Whether the certificate lacks one of `hosts`, expires soon, or is from an earlier authority of `obt
// keygen`. One from any other issuer is the operator's, and never outdated.
bool is_certificate_outdated(const CertifiedKey& server, const std::string& authority_certificate,
                             const std::set<std::string>& hosts);

std::set<std::string> list_api_hosts(const NodeConfig& node);  // Those by which clients may address the API.

}  // namespace obt
