// Declares the members of a struct that base/wire/ encodes.
#pragma once

#include <tuple>

namespace obt {

// std::tie(), as a call that depends on `Tag`.
template <typename Tag, typename... Fields>
std::tuple<Fields&...> tie_lazily(Fields&... fields) {
  return {fields...};
}

}  // namespace obt

// The functions are templates so that a file instantiates a struct's tuple types only if it encodes the
// struct.
#define OBT_TIE_FUNCTIONS(name, ...)            \
  template <typename Tag = void>                \
  auto name() {                                 \
    return ::obt::tie_lazily<Tag>(__VA_ARGS__); \
  }                                             \
  template <typename Tag = void>                \
  auto name() const {                           \
    return ::obt::tie_lazily<Tag>(__VA_ARGS__); \
  }

#define OBT_FIELDS(...) OBT_TIE_FUNCTIONS(tie_fields, __VA_ARGS__)

// The layout in version 1 records, for a struct whose OBT_FIELDS have changed since.
#define OBT_VERSION_1_FIELDS(...) OBT_TIE_FUNCTIONS(tie_version_1_fields, __VA_ARGS__)
