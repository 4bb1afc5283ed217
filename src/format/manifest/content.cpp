#include "format/manifest/content.h"

#include "base/security/keyed_hash.h"

namespace obt {

Sha256Digest identify_payload(const Content& content, const PayloadEncryption* encryption) {
  if (encryption == nullptr) return content.payload_sha256;
  return compute_keyed_hash<Sha256Digest>(
      content.payload_sha256, {content.sha256, encryption->key_id, encode_value(content.segment_bytes)});
}

PayloadTag compute_payload_tag(const Content& content, const PayloadEncryption* encryption) {
  const Sha256Digest digest = identify_payload(content, encryption);
  PayloadTag tag = 0;
  for (const std::uint8_t byte : std::span(digest).first(sizeof(tag))) tag = tag << 8 | byte;
  return std::max<PayloadTag>(tag ^ content.segment_bytes, 1);
}

}  // namespace obt
