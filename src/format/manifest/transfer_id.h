// The identity of a transfer.
#pragma once

#include "base/wire/tagged_encoding.h"

namespace obt {

// Also the BPv7 creation timestamp of the transfer's fragments. A clock may step, so ids do not
// show the order of a stream.
struct TransferId {
  static constexpr bool kHasFixedLayout = true;
  std::uint64_t creation_ms = 0;  // Milliseconds since 2000-01-01 UTC on the creator's clock.
  std::uint64_t nonce = 0;

  auto operator<=>(const TransferId&) const = default;
  OBT_FIELDS(creation_ms, nonce)
};

std::string to_string(const TransferId& id);          // Fixed-width hexadecimal.
TransferId parse_transfer_id(std::string_view text);  // Throws kInvalidArgument.
std::uint64_t to_dtn_time_ms(WallTime time);
WallTime get_creation_time(const TransferId& id);

}  // namespace obt

template <>
struct std::hash<obt::TransferId> {
  std::size_t operator()(const obt::TransferId& id) const { return id.creation_ms * 1'000'003 + id.nonce; }
};
