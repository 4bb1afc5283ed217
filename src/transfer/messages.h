// The control messages of pulls, fork resolution and fleet operation. docs/custody.md describes their use.
#pragma once

#include "status/messages.h"

namespace obt {

inline constexpr std::size_t kMaximumCommandsPerMessage = 64;

// Asks for a ManifestList with the oldest pending pushes and pulls of a stream.
struct ManifestQuery {
  static constexpr MessageType kType = MessageType::kManifestQuery;
  std::uint64_t nonce = 0;
  NodeId orbital_node = kNoNode;
  std::string stream;

  OBT_FIELDS(nonce, orbital_node, stream)
};

// An operator's requests for one transfer.
struct TransferCommand {
  Manifest manifest;
  bool is_abandonment_requested = false;
  std::optional<std::int32_t> requested_priority;
  std::string failure;  // Why the push has failed, or empty.

  OBT_FIELDS(manifest, is_abandonment_requested, requested_priority, failure)
};

// From gateways only.
struct CommandList {
  static constexpr MessageType kType = MessageType::kCommandList;
  std::vector<TransferCommand> commands;

  OBT_FIELDS(commands)
};

}  // namespace obt
