// The versioned encoding of the values in a node's record tables.
#pragma once

#include "base/wire/tagged_encoding.h"

namespace obt {

// A version 1 value has no prefix. It starts with a varint in its shortest form, which "80 00" is not.
inline constexpr std::string_view kStoredValueMagic{"\x80\x00", 2};
inline constexpr std::uint8_t kStoredValueVersion = 2;

template <typename T>
Bytes encode_stored_value(const T& value) {
  Encoder encoder;
  encoder.write_raw(as_bytes(kStoredValueMagic));
  encoder.write(kStoredValueVersion);
  encoder.write_raw(encode_tagged(value));
  return encoder.take_bytes();
}

inline bool is_version_1_value(ByteView bytes) { return !as_text(bytes).starts_with(kStoredValueMagic); }

template <typename T>
T decode_stored_value(ByteView bytes) {
  if (is_version_1_value(bytes)) return decode_value<T>(bytes, FieldLayout::kVersion1);
  Decoder decoder(bytes.subspan(kStoredValueMagic.size()));
  if (const std::uint64_t version = decoder.read_varint(); version != kStoredValueVersion) {
    throw Error(ErrorCode::kMalformedData,
                "a stored value has format version {}; this program reads up to {}", version,
                kStoredValueVersion);
  }
  return decode_tagged<T>(decoder.get_remaining());
}

}  // namespace obt
