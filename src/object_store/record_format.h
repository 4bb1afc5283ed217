// The envelope of every record in an object store: "OBTA", a version byte, the value, and a CRC32C.
#pragma once

#include "object_store/object_store.h"

namespace obt {

Bytes wrap_record(ByteView body);
ByteView unwrap_record(const std::string& key, ByteView record);  // Throws kMalformedData.

template <typename T>
Bytes encode_record(const T& value) {
  return wrap_record(encode_value(value));
}

template <typename T>
std::optional<T> load_record(ObjectStore& store, const std::string& key) {
  const std::optional<Bytes> record = store.read_record(key);
  if (!record) return std::nullopt;
  return decode_value<T>(unwrap_record(key, *record));
}

}  // namespace obt
