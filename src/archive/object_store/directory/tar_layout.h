// A directory store unpacks each tar archive. If packing the directory again would give other bytes, it keeps
// the archive's layout: the list of its members, and the bytes outside their contents. The contents are
// always read from the directory, so the archive's SHA-256 proves the directory.
#pragma once

#include <mutex>

#include "archive/object_store/object_store.h"
#include "format/content/tar_unpacker.h"

namespace obt {

// Reads the archive that a layout and its directory form.
class ForeignTarReader {
 public:
  // Thread-safe. The result is short at the end of the archive, or of a file that was truncated.
  std::size_t read_at(std::uint64_t offset, MutableByteView bytes) const;
  void write_range(Range range, const ByteSink& sink) const;

 private:
  friend class TarLayoutStore;

  struct Extent {
    std::uint64_t begin = 0;
    std::string member_path;          // Empty for framing.
    std::uint64_t layout_offset = 0;  // Of framing.
  };

  ForeignTarReader(FileSystem& file_system, Path root, std::unique_ptr<File> layout_file)
      : file_system_(file_system), root_(std::move(root)), layout_file_(std::move(layout_file)) {}

  FileSystem& file_system_;
  Path root_;
  std::unique_ptr<File> layout_file_;
  std::map<std::uint64_t, Extent> extents_;  // By their end in the archive.
};

// Methods block, are thread-safe and throw Error.
class TarLayoutStore {
 public:
  TarLayoutStore(FileSystem& file_system, Path store_root)
      : file_system_(file_system), store_root_(std::move(store_root)) {}

  // Durable on return. The contents of `members` may be holes in `tar_file`.
  void save_layout(const StagedObject& object, const TarMembers& members, File& tar_file,
                   const Path& temporary_path);
  // Call it before creating the directory link_key with hard links to the files of the visible object
  // `source`.
  void copy_layout(const ObjectDescriptor& source, const std::string& link_key, const Path& temporary_path);
  // Null if the object has no layout, or if the directory at `path` does not have the layout's members.
  std::unique_ptr<ForeignTarReader> open_reader(const ObjectDescriptor& descriptor, const Path& path) const;
  void remove_layouts(const std::string& key);
  // Removes the layouts of objects that are neither staged nor visible, at a constant average cost for each
  // call. No other TarLayoutStore may save layouts below the same root.
  void collect_layouts();

 private:
  Path get_key_directory(const std::string& key) const;
  bool is_layout_in_use(const Path& path) const;

  FileSystem& file_system_;
  const Path store_root_;
  std::mutex mutex_;
  std::size_t skipped_collection_count_ = 0;  // The calls of collect_layouts() that are still to do nothing.
};

}  // namespace obt
