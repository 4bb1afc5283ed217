// Streams a directory as one canonical tar archive: equal trees give equal bytes.
//
// The archive is in GNU format, sorted by name, and holds only regular files and directories, with paths
// relative to the root. Symbolic links are followed. A file has mode 755 if its owner may execute it, and
// otherwise 644. Owners and times are not recorded.
#pragma once

#include <map>
#include <set>

#include "base/core/interval_set.h"
#include "format/content/bulk_file.h"

namespace obt {

inline constexpr std::size_t kMaximumTarPathBytes = 2048;
// Direct I/O on a smaller file would wait for the disk longer than it saves.
inline constexpr std::size_t kMinimumDirectFileBytes = 256 * kKibibyte;

struct TarEntry {
  std::string path;
  bool is_directory = false;
  std::uint64_t size_bytes = 0;
  std::uint64_t modification_stamp = 0;
  bool is_executable = false;

  bool operator==(const TarEntry&) const = default;
};

// Passes the part of `range` that the file has to `sink`.
void read_file_range(FileSystem& file_system, const Path& path, Range range, const ByteSink& sink);

class TarPacker {
 public:
  // Lists `root`. Throws kInvalidArgument for a special file, a dangling link or a path that is too long.
  // If member_names is not empty, the archive has only those children of `root`, which must be sorted.
  TarPacker(FileSystem& file_system, Path root, CacheMode cache_mode = CacheMode::kBuffered,
            std::vector<std::string> member_names = {});

  const std::vector<TarEntry>& get_entries() const { return entries_; }
  // Gives exactly these files mode 755, whatever modes they have now or later.
  void set_executable_paths(const std::vector<std::string>& paths);
  std::uint64_t compute_size_bytes() const;
  // Passes exactly compute_size_bytes() bytes to `sink`. If the directory has changed since it was listed, it
  // throws kInvalidArgument before the last byte.
  void write_archive(const ByteSink& sink) const { write_parts(sink, /*write_large_file=*/{}); }
  // The same, but write_large_file supplies the content of each file of at least kMinimumDirectFileBytes.
  using FileWriter = std::function<void(const Path& path, std::uint64_t size_bytes)>;
  void write_parts(const ByteSink& sink, const FileWriter& write_large_file) const;
  // The same bytes and errors, read straight into the caller's buffers. The packer must outlive the source.
  ByteSource create_source() const;
  void write_range(Range range, const ByteSink& sink) const;  // Reads only the files that `range` covers.
  // Whether `tar_file` equals this archive outside the contents of its files.
  bool has_equal_framing(File& tar_file) const;

 private:
  class Source;

  void check_entries() const;
  std::vector<TarEntry> list_entries() const;
  void append_entries(const Path& relative_directory, std::vector<TarEntry>& entries) const;
  void write_content(const TarEntry& entry, const ByteSink& sink) const;
  // Visits the archive in order, except for its trailer.
  void visit_layout(const ByteSink& framing_sink,
                    const std::function<void(const TarEntry&)>& content_visitor) const;

  FileSystem& file_system_;
  Path root_;
  CacheMode cache_mode_;
  std::vector<std::string> member_names_;
  std::optional<std::set<std::string>> executable_paths_;
  std::vector<TarEntry> entries_;
};

// Reads ranges of a directory's archive, in a time that does not depend on the number of its files.
class TarRangeReader {
 public:
  TarRangeReader(FileSystem& file_system, Path root);  // Lists `root`, as TarPacker does.

  // Thread-safe. The result is short at the end of the archive, or of a file that was truncated.
  std::size_t read_at(std::uint64_t offset, MutableByteView bytes) const;

 private:
  std::size_t read_member(const TarEntry& entry, std::uint64_t offset, MutableByteView bytes) const;

  FileSystem& file_system_;
  Path root_;
  std::map<std::uint64_t, TarEntry> entries_;  // By the offset of the header.
  std::uint64_t size_bytes_ = 0;
};

}  // namespace obt
