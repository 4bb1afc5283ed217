#include "format/bundle/bundle_tag.h"

#include "base/wire/serialization.h"

namespace obt {
namespace {

constexpr std::uint64_t kTagBlockType = 201;
constexpr std::uint64_t kTagBlockNumber = 3;

}  // namespace

EncodedBundle add_bundle_tag(const EncodedBundle& bundle, const KeyRing& keys) {
  const Buffer bytes = bundle.to_buffer();
  Bundle decoded = decode_bundle(bytes);
  const MessageTag tag = compute_message_tag(keys, decoded.primary.destination.node, bytes.get_view());
  decoded.extensions.push_back({.type = kTagBlockType, .number = kTagBlockNumber, .data = tag});
  return encode_bundle(decoded);
}

std::optional<Buffer> remove_bundle_tag(const Buffer& tagged_bundle, NodeId source, const KeyRing& keys) {
  Bundle decoded = decode_bundle(tagged_bundle);
  if (decoded.primary.source.node != source || decoded.extensions.empty() ||
      decoded.extensions.back().type != kTagBlockType) {
    return std::nullopt;
  }
  const auto tag = decode_value<MessageTag>(decoded.extensions.back().data);
  decoded.extensions.pop_back();
  const Buffer bytes = encode_bundle(decoded).to_buffer();
  return verify_message_tag(keys, source, bytes.get_view(), tag) ? std::optional(bytes) : std::nullopt;
}

}  // namespace obt
