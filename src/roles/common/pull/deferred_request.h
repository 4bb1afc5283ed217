// The manifests of an orbital node's requests that ask for no ticket: a prefix, and a pull that waits behind
// one. They travel and take commands like any request. See journal/prefix-requests.md.
#pragma once

#include "format/manifest/manifest.h"

namespace obt {

// It names its own request as the previous one, which no ticket can follow. `position` orders the stream's
// requests that have unreleased pulls, and is 0 for the others.
inline Ticket create_deferred_ticket(const TransferId& id, std::uint64_t position, const BootId& boot_id) {
  return {.previous_number = position, .previous_request = id, .boot_id = boot_id};
}

inline bool is_deferred_request(const Manifest& request) {
  return request.ticket && request.ticket->previous_request == request.id;
}

inline std::uint64_t get_deferred_position(const Manifest& request) {
  return is_deferred_request(request) ? request.ticket->previous_number : 0;
}

// Whether the request is a prefix that only waits for the outcomes of its shards.
inline bool is_released_prefix(const Manifest& request) {
  return is_deferred_request(request) && get_deferred_position(request) == 0;
}

// A process gives each prefix a creation time of its own, and its shards the ids below the prefix's.
inline bool is_shard_of_prefix(const Manifest& pull, const Manifest& prefix) {
  return is_deferred_request(prefix) && !is_deferred_request(pull) && pull.stream == prefix.stream &&
         pull.id.creation_ms == prefix.id.creation_ms && pull.id < prefix.id && prefix.prefix_bytes > 0 &&
         prefix.name == pull.name.substr(0, pull.prefix_bytes) + '*';
}

}  // namespace obt
