// Evidence, beyond sizes and times, that the bytes read from a file are one version of it.
#pragma once

#include "base/core/bytes.h"

namespace obt {

enum class WriterState {
  kNone,
  kOpen,         // A process on this machine has the file open or mapped for writing.
  kNotAllowed,   // The kernel tells only the file's owner, or a process with CAP_LEASE.
  kUnsupported,  // The file system does not tell.
};

WriterState query_writer_state(int descriptor);  // Of a regular file that is open read-only.

// Whether every write from now on changes the file's ctime. A store to a mapped page that is already dirty
// does not, and neither does the rest of a write() that has begun.
bool are_writes_timestamped(int descriptor);

std::uint64_t compute_crc64(ByteView bytes, std::uint64_t previous_crc);

// Delivers the size_bytes of `source`, but the last only once `second_source` has given the same checksum.
// Otherwise it throws kInvalidArgument. Every first read precedes every second one, so the source had this
// content at the moment between them.
ByteSource create_rereading_source(ByteSource source, ByteSource second_source, std::uint64_t size_bytes,
                                   std::string name);

[[noreturn]] void throw_source_changed(const std::string& name);

}  // namespace obt
