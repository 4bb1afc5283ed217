// Tells a bad sector from an outage of the disk. Both fail a read with the same errno.
#pragma once

#include <sys/types.h>

#include <functional>

#include "base/core/file_system.h"

namespace obt {

struct FailedFile {
  Path path;
  std::uint64_t size_bytes = 0;
  // Like pread(), and should bypass the page cache. It gets at most one block, aligned as the failed read
  // was.
  std::function<ssize_t(std::uint64_t offset, MutableByteView bytes)> read_block;
};

bool is_device_errno(int error_number);  // Whether a bad sector can cause it.

// Repeats a read that has failed with such an errno, and returns what File::read_at() returns.
//
// Throws UnreadableDataError if one block fails in every attempt, while a control block of the same disk is
// readable between any two of them. The control is in the same file. If no block there is readable, it is in
// a nearby file, and the call waits a few seconds for the file to recover. Any other failure throws kIo.
std::size_t repeat_failed_read(const FailedFile& file, std::uint64_t offset, MutableByteView bytes);

// For FailedFile::read_block.
ssize_t read_uncached_block(int descriptor, std::uint64_t offset, MutableByteView bytes);

}  // namespace obt
