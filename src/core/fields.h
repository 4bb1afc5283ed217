// Declares the members of a struct that wire/ encodes.
#pragma once

#include <tuple>

#define OBT_FIELDS(...)                               \
  auto tie_fields() { return std::tie(__VA_ARGS__); } \
  auto tie_fields() const { return std::tie(__VA_ARGS__); }

// The layout in version 1 records, for a struct whose OBT_FIELDS have changed since.
#define OBT_VERSION_1_FIELDS(...)                               \
  auto tie_version_1_fields() { return std::tie(__VA_ARGS__); } \
  auto tie_version_1_fields() const { return std::tie(__VA_ARGS__); }
