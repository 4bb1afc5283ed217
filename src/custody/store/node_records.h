// Single named values in the store's kNode table.
#pragma once

#include "custody/store/custody_store.h"

namespace obt {

template <typename T>
void put_node_record(CustodyStore& store, std::string_view name, const T& value) {
  store.put_record(RecordTable::kNode, Bytes(name.begin(), name.end()), encode_stored_value(value));
}

// For start-up only. Returns a default value if there is no such record.
template <typename T>
T read_node_record(CustodyStore& store, std::string_view name) {
  T result{};
  store.visit_records(RecordTable::kNode, [&](ByteView key, ByteView value) {
    if (as_text(key) == name) result = decode_stored_value<T>(value);
  });
  return result;
}

}  // namespace obt
