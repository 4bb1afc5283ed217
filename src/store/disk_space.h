// Accounting and reclamation of disk space.
#pragma once

#include "core/event_loop.h"
#include "core/file_system.h"

namespace obt {

// The free space, less a headroom in which the journal can always record the removal of payloads.
std::uint64_t measure_payload_space(FileSystem& file_system, const Path& directory);
// Throws kStorageExhausted.
void require_payload_space(FileSystem& file_system, const Path& directory, std::uint64_t size_bytes);

// Runs `removal` on a worker, and repeats it with a growing delay until it succeeds.
void submit_removal(
    EventLoop& loop, const std::function<void()>& removal, const std::function<void()>& completion = [] {},
    Duration retry_delay = 100ms);

}  // namespace obt
