// The identity of a base among those of one orbital node.
#pragma once

#include "format/manifest/base_file.h"

namespace obt {

struct BaseKey {
  std::string stream;
  std::uint64_t sequence = 0;
  Sha256Digest sha256{};

  auto operator<=>(const BaseKey&) const = default;
  OBT_FIELDS(stream, sequence, sha256)
};

inline BaseKey create_base_key(const std::string& stream, const BaseFile& base) {
  return {is_pulled_base(base.sequence) ? kPulledBaseStream : stream, base.sequence, base.sha256};
}

// Returns nullopt unless `label` is a result of format_base_label().
std::optional<BaseKey> parse_base_label(const std::string& stream, std::string_view label);

}  // namespace obt
