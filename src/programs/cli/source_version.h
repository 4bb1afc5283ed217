// Evidence, beyond sizes and times, that the bytes read from a file are one version of it.
#pragma once

#include <sys/stat.h>

#include <map>

#include "base/platform/file_descriptor.h"
#include "base/platform/source_file.h"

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

struct FileVersion {
  struct stat status {};
  int watch_descriptor = -1;

  // Otherwise a new or deleted hard link counts as a change.
  bool is_watched() const { return watch_descriptor >= 0; }
};

// Detects writes to regular files. link(), unlink() and a write whose mtime is restored all change only the
// ctime, so inotify tells them apart. It cannot on a network file system, or beyond its limits.
class WriteDetector {
 public:
  WriteDetector() = default;
  WriteDetector(const WriteDetector&) = delete;
  ~WriteDetector() { remove_watches(); }

  FileVersion watch_file(int descriptor);
  bool has_changed(const FileVersion& version, int descriptor);
  // Whether the file is open for writing, or has been since watch_file().
  bool has_had_writer(const FileVersion& version, int descriptor);
  // Ends the detector's use. The kernel takes milliseconds to free a watch, which would delay the process's
  // exit.
  void remove_watches();

 private:
  std::uint32_t read_event_mask(const FileVersion& version);

  std::optional<FileDescriptor> inotify_;
  std::map<int, std::uint32_t> event_masks_;  // By watch descriptor.
};

FileDescriptor open_source_file(const Path& path);

std::uint64_t compute_source_crc64(const ByteSource& source);  // Reads it to its end.

// Delivers the size_bytes of `source`, but the last only once `second_source` has given the same checksum.
// Otherwise it throws kInvalidArgument. Every first read precedes every second one, so the source had this
// content at the moment between them.
ByteSource create_rereading_source(ByteSource source, ByteSource second_source, std::uint64_t size_bytes,
                                   std::string name);

[[noreturn]] void throw_source_changed(const std::string& name);

}  // namespace obt
