// The envelope of every record in an object store: "OBTA", a version byte, the value, and a CRC32C.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

struct UnwrappedRecord {
  std::uint8_t version = 0;
  ByteView body;
};

Bytes wrap_record(ByteView body);
UnwrappedRecord unwrap_record(const std::string& key, ByteView record);  // Throws kMalformedData.
std::uint32_t get_record_checksum(ByteView record);  // Of a record that unwrap_record() accepts.

template <typename T>
Bytes encode_record(const T& value) {
  return wrap_record(encode_tagged(value));
}

template <typename T>
T decode_record(const std::string& key, ByteView record) {
  const auto [version, body] = unwrap_record(key, record);
  return version == 1 ? decode_value<T>(body, FieldLayout::kVersion1) : decode_tagged<T>(body);
}

template <typename T>
std::optional<T> load_record(ObjectStore& store, const std::string& key) {
  const std::optional<Bytes> record = store.read_record(key);
  if (!record) return std::nullopt;
  return decode_record<T>(key, *record);
}

void log_damaged_record(const std::string& key, const Error& error);

// Like load_record(), but returns value_if_damaged instead of throwing kMalformedData.
template <typename T>
std::optional<T> load_intact_record(ObjectStore& store, const std::string& key,
                                    std::optional<T> value_if_damaged = std::nullopt) {
  try {
    return load_record<T>(store, key);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    log_damaged_record(key, error);
    return value_if_damaged;
  }
}

}  // namespace obt
