// The states of a transfer, and the names that users see for its state, direction and policy.
#pragma once

#include "format/manifest/fragment.h"

namespace obt {

enum class TransferState {
  kQueued,
  kActive,
  kFailed,
  kVisible,
  kRefused,
  kAbandoned,
  kRecovered,
  kMaximum = kRecovered
};
enum class InfeasiblePolicy { kQueue, kRefuse, kMaximum = kRefuse };

inline constexpr std::array<std::string_view, 2> kDirectionNames = {"push", "pull"};
inline constexpr std::array<std::string_view, 7> kTransferStateNames = {
    "queued", "active", "failed", "visible", "refused", "abandoned", "recovered"};
inline constexpr std::array<std::string_view, 2> kInfeasiblePolicyNames = {"queue", "refuse"};

constexpr bool is_final(TransferState state) { return state >= TransferState::kVisible; }

inline std::string_view to_string(TransferState state) {
  return kTransferStateNames.at(static_cast<std::size_t>(state));
}

inline std::string_view to_string(Direction direction) {
  return kDirectionNames.at(static_cast<std::size_t>(direction));
}

}  // namespace obt
