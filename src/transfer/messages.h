// The control messages that carry commands to orbital nodes. docs/custody.md describes their use.
#pragma once

#include "status/messages.h"

namespace obt {

inline constexpr std::size_t kMaximumCommandsPerMessage = 64;

// An operator's requests for one transfer.
struct TransferCommand {
  Manifest manifest;
  bool is_abandonment_requested = false;
  std::optional<std::int32_t> requested_priority;
  std::optional<Reason> failure;  // Of a push.

  OBT_FIELDS(manifest, is_abandonment_requested, requested_priority, failure)
};

// From gateways only.
struct CommandList {
  static constexpr MessageType kType = MessageType::kCommandList;
  std::vector<TransferCommand> commands;

  OBT_FIELDS(commands)
};

}  // namespace obt
