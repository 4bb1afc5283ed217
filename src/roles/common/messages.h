// The control messages that carry commands to orbital nodes. docs/custody.md describes their use.
#pragma once

#include "archive/status/messages.h"

namespace obt {

inline constexpr std::size_t kMaximumCommandsPerMessage = 64;

// An operator's requests for one transfer.
struct TransferCommand {
  Manifest manifest;
  bool is_abandonment_requested = false;
  std::optional<std::int32_t> requested_priority;
  std::optional<Reason> failure;      // Of a push.
  std::optional<Reason> wait_reason;  // Why the gateway cannot publish a push until an operator acts.
  std::string abandoned_by;
  std::optional<AbandonedPrefix> abandoned_prefix;  // Of a pull.
  std::uint64_t priority_version = 0;  // With priority_revision, the PriorityRegister of requested_priority.
  std::uint64_t priority_revision = 0;

  OBT_FIELDS(manifest, is_abandonment_requested, requested_priority, failure, wait_reason, abandoned_by,
             abandoned_prefix, priority_version, priority_revision)
};

// From a gateway to an orbital node. To another gateway it is empty, and says that the command log has grown.
struct CommandList {
  static constexpr MessageType kType = MessageType::kCommandList;
  std::vector<TransferCommand> commands;
  bool is_partial = false;  // Otherwise the list also withdraws the failures of the pushes that it omits.

  OBT_FIELDS(commands, is_partial, kRetiredField<bool>)
};

}  // namespace obt
