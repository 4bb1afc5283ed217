// What a push's manifest says about its order. docs/disk-loss.md explains the design.
#pragma once

#include "base/wire/tagged_encoding.h"

namespace obt {

// Each process of an orbital node appends its pushes to a chain of its own, so no disk loss can fork one.
using ChainId = BootId;
// Precedes every other chain. It stands for the pushes of format version 1, which have no indices.
inline constexpr ChainId kInitialChain{};
inline constexpr std::uint64_t kMaximumChainIndex = std::uint64_t{1} << 40;

struct ChainPosition {
  static constexpr bool kHasFixedLayout = true;
  ChainId chain{};
  std::uint64_t index = 0;  // From 1 within one chain and one stream. 0: no position.

  explicit operator bool() const { return index > 0; }
  auto operator<=>(const ChainPosition&) const = default;
  OBT_FIELDS(chain, index)
};

// The start position of a push whose predecessor has format version 1.
inline constexpr ChainPosition kVersion1StartPosition{kInitialChain, 1};

// A clock that reads less has not been set since its reset.
inline constexpr WallTime kEarliestSetClock = std::chrono::sys_days(std::chrono::year(2020) / 1 / 1);

// A process can hear only of chains that started before it, so a header stays true for ever.
struct ChainHeader {
  ChainId chain{};
  std::vector<ChainId> after;  // Chains that its disk lacked, and that a gateway told it of.
  // On the node's clock. The disk knows nothing of passes that began between these two times.
  WallTime recorded_time;
  WallTime start_time;
  std::uint64_t parent_push_count = 0;  // How many pushes of the disk's previous chain it knows.

  bool operator==(const ChainHeader&) const = default;
  OBT_FIELDS(chain, after, recorded_time, start_time, parent_push_count)
};

// The headers of one disk's chains, oldest first. Each comes after the earlier ones, which are its ancestors,
// and after everything in their headers.
using Lineage = std::vector<ChainHeader>;

}  // namespace obt
