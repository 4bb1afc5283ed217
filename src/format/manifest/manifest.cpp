#include "format/manifest/manifest.h"

#include <boost/locale/utf.hpp>
#include <ranges>

namespace obt {
namespace {

constexpr std::size_t kMaximumComponentBytes = 255;   // NAME_MAX
constexpr std::size_t kMaximumObjectNameBytes = 768;  // Leaves room for a prefix in a 1,024-byte S3 key.
constexpr std::uint32_t kSignatureVersion = 2;

std::optional<std::string_view> find_character_violation(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (auto position = text.begin(); position != text.end();) {
    const utf::code_point character = utf::utf_traits<char>::decode(position, text.end());
    if (character == utf::illegal || character == utf::incomplete) return "must be valid UTF-8";
    if (character < 0x20 || (character >= 0x7f && character < 0xa0)) {
      return "must not contain control characters";
    }
    if (character == '/') return "must not contain '/'";
  }
  return std::nullopt;
}

std::optional<std::string_view> find_component_violation(std::string_view component) {
  if (component.empty()) return "must not be empty";
  if (component.size() > kMaximumComponentBytes) return "must not exceed 255 bytes";
  if (component == "." || component == "..") return "must not be '.' or '..'";
  return find_character_violation(component);
}

void validate_component(std::string_view description, std::string_view component) {
  if (const auto violation = find_component_violation(component)) {
    throw Error(ErrorCode::kInvalidArgument, "{} \"{}\" {}", description,
                escape_text(component.substr(0, kMaximumComponentBytes)), *violation);
  }
}

void validate_content(const Manifest& manifest) {
  const Content& content = *manifest.content;
  if (const std::string& origin = content.get_origin(); !origin.empty()) {
    validate_object_name(origin);
    if (manifest.direction != Direction::kPull || !origin.starts_with("objects/"))
      throw Error(ErrorCode::kInvalidArgument, "origin \"{}\" must belong to a pull and be below objects/",
                  origin);
  }
  if (!content.base_origin.empty()) validate_object_name(content.base_origin);
  for (const PayloadVariant& variant : content.alternatives) {
    if (variant.base) validate_file_name(variant.base->name);
    if (!variant.base_origin.empty()) validate_object_name(variant.base_origin);
    if (variant.payload_bytes > kMaximumPayloadBytes)
      throw Error(ErrorCode::kInvalidArgument, "payload_bytes={} is out of range", variant.payload_bytes);
  }
  if (content.size_bytes > kMaximumPayloadBytes) {
    throw Error(ErrorCode::kInvalidArgument, "size_bytes={} exceeds the limit of {}", content.size_bytes,
                kMaximumPayloadBytes);
  }
  if (!is_valid_descriptor(manifest.get_descriptor())) {
    throw Error(ErrorCode::kInvalidArgument, "payload_bytes={} or segment_bytes={} is out of range",
                content.payload_bytes, content.segment_bytes);
  }
  if (content.base) validate_file_name(content.base->name);
  if (content.group_member) validate_group_member(*content.group_member);
  if (content.compression == Compression::kNone &&
      (content.payload_bytes != content.size_bytes || content.payload_sha256 != content.sha256)) {
    throw Error(ErrorCode::kInvalidArgument,
                "an uncompressed payload (payload_bytes={}) must have the size and SHA-256 of its file "
                "(size_bytes={})",
                content.payload_bytes, content.size_bytes);
  }
}

void validate_position(const Manifest& manifest) {
  const ChainPosition& position = manifest.order.position;
  const bool is_valid =
      position
          ? manifest.direction == Direction::kPush && position.chain != kInitialChain &&
                std::max(position.index, manifest.order.start_position.index) <= kMaximumChainIndex &&
                manifest.order.start_position.chain != position.chain &&
                (manifest.order.start_position || manifest.order.start_position.chain == kInitialChain) &&
                (manifest.order.lineage.empty() || manifest.order.lineage.back().chain == position.chain)
          : position.chain == kInitialChain && manifest.order.start_position == ChainPosition();
  if (!is_valid) {
    throw Error(ErrorCode::kInvalidArgument, "transfer {} has an invalid position: chain={} index={}",
                to_string(manifest.id), format_hex(position.chain), position.index);
  }
}

Bytes encode_signed_message(Manifest manifest) {
  manifest.signature = {};
  Encoder encoder(FieldLayout::kVersion1);
  encoder.write_raw(as_bytes(fmt::format("obt manifest {}", manifest.signature_version)));
  if (manifest.signature_version != 1) {
    encoder.write_raw(encode_tagged(manifest));
    return encoder.take_bytes();
  }
  encoder.write(manifest);
  Bytes message = encoder.take_bytes();
  message.resize(message.size() - sizeof(Signature));  // The signature is the last field.
  return message;
}

bool has_unsigned_fields(const Manifest& manifest) {
  return manifest.signature_version == 1 &&
         manifest !=
             decode_value<Manifest>(encode_value(manifest, FieldLayout::kVersion1), FieldLayout::kVersion1);
}

}  // namespace

PayloadDescriptor Manifest::get_descriptor() const {
  return {
      id, orbital_node, direction, content->payload_bytes, content->segment_bytes, encryption.has_value()};
}

void validate_stream_name(std::string_view stream) { validate_component("stream name", stream); }

void validate_file_name(std::string_view name) { validate_component("file name", name); }

void validate_object_name(std::string_view object) {
  if (object.empty() || object.size() > kMaximumObjectNameBytes) {
    throw Error(ErrorCode::kInvalidArgument, "object name has {} bytes; it must have 1 to {}", object.size(),
                kMaximumObjectNameBytes);
  }
  for (const auto component : std::views::split(object, '/')) {
    if (const auto violation = find_component_violation({component.begin(), component.end()})) {
      throw Error(ErrorCode::kInvalidArgument, "object name \"{}\": a path component {}", escape_text(object),
                  *violation);
    }
  }
}

void validate_manifest(const Manifest& manifest) {
  validate_stream_name(manifest.stream);
  if (manifest.direction == Direction::kPull) {
    validate_object_name(manifest.name);
    validate_object_name(manifest.get_file_name());
  } else {
    validate_file_name(manifest.name);
    validate_file_name(manifest.get_file_name());
  }
  if (manifest.pull.offered_base) validate_file_name(manifest.pull.offered_base->name);
  if (!manifest.pull.offered_base_origin.empty()) validate_object_name(manifest.pull.offered_base_origin);
  if (manifest.order.predecessor == manifest.id) {
    throw Error(ErrorCode::kInvalidArgument, "transfer {} is its own predecessor", to_string(manifest.id));
  }
  validate_position(manifest);
  if (manifest.content) {
    validate_content(manifest);
  } else if (manifest.direction == Direction::kPush) {
    throw Error(ErrorCode::kInvalidArgument, "push {} has no content", to_string(manifest.id));
  }
}

void sign_manifest(Manifest& manifest, NodeId signer, const KeyRing& keys) {
  manifest.signer = signer;
  manifest.signature_version = kSignatureVersion;
  manifest.signature = keys.sign_message(encode_signed_message(manifest));
}

bool verify_manifest_signature(const Manifest& manifest, const KeyRing& keys, RetiredKeys retired_keys) {
  if (has_unsigned_fields(manifest)) return false;
  const Bytes message = encode_signed_message(manifest);
  return keys.verify_signature(manifest.signer, message, manifest.signature) ||
         (retired_keys == RetiredKeys::kAccepted &&
          keys.verify_retired_signature(manifest.signer, message, manifest.signature));
}

}  // namespace obt
