// Encrypts a message from one orbital node to another under their pair key, so that no relay can read it.
#pragma once

#include "roles/orbital/neighbors/neighbor_messages.h"

namespace obt {

using MessageSalt = std::array<std::uint8_t, 16>;  // Random. It gives each message a key of its own.

// Both are thread-safe. This one throws kNotFound if `keys` has no key for `receiver`.
Buffer encrypt_neighbor_message(const KeyRing& keys, NodeId sender, NodeId receiver, const MessageSalt& salt,
                                const NeighborMessage& message);
// Throws kMalformedData unless `sender` has encrypted it for `receiver`. The data is aligned for direct I/O.
NeighborMessage decrypt_neighbor_message(const KeyRing& keys, NodeId sender, NodeId receiver, ByteView bytes);

}  // namespace obt
