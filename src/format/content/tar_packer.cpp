#include "format/content/tar_packer.h"

#include <archive.h>
#include <archive_entry.h>

#include <algorithm>
#include <utility>

#include "base/core/error.h"
#include "base/core/rounding.h"
#include "format/content/containers/tar_header.h"

namespace obt {
namespace {

constexpr std::array<std::uint8_t, 2 * kTarBlockBytes> kTarTrailer{};

// Only headers pass through libarchive, so the archive's size is known without reading any content.
Bytes format_header(const TarEntry& entry) {
  Bytes header(kMaximumTarPathBytes + 4 * kTarBlockBytes);
  std::size_t header_bytes = 0;
  const std::unique_ptr<archive, decltype(&archive_write_free)> writer(archive_write_new(),
                                                                       archive_write_free);
  archive_write_set_format_gnutar(writer.get());
  archive_write_set_bytes_per_block(writer.get(), 0);
  archive_write_open_memory(writer.get(), header.data(), header.size(), &header_bytes);

  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> fields(archive_entry_new(),
                                                                             archive_entry_free);
  archive_entry_set_pathname(fields.get(), entry.path.c_str());
  archive_entry_set_filetype(fields.get(), entry.is_directory ? AE_IFDIR : AE_IFREG);
  archive_entry_set_perm(fields.get(), entry.is_directory || entry.is_executable ? 0755 : 0644);
  archive_entry_set_size(fields.get(), entry.size_bytes);
  if (archive_write_header(writer.get(), fields.get()) != ARCHIVE_OK) {
    throw Error(ErrorCode::kInvalidArgument, "cannot archive {}: {}", entry.path,
                archive_error_string(writer.get()));
  }
  // A copy, because freeing the writer pads the entry into `header` until it is full.
  return {header.begin(), header.begin() + header_bytes};
}

Error make_change_error(const Path& path) {
  return Error(ErrorCode::kInvalidArgument, "{} changed while it was read", path.string());
}

}  // namespace

void read_file_range(FileSystem& file_system, const Path& path, Range range, const ByteSink& sink) {
  const auto file = file_system.open_file(path, OpenMode::kRead, CacheMode::kBuffered);
  const Buffer buffer = Buffer::allocate(std::min(kBulkChunkBytes, range.size()));
  while (!range.empty()) {
    const MutableByteView chunk = buffer.get_view().first(std::min(buffer.size(), range.size()));
    const std::size_t size_bytes = file->read_at(range.begin, chunk);
    if (size_bytes == 0) return;
    sink(chunk.first(size_bytes));
    range.begin += size_bytes;
  }
}

TarPacker::TarPacker(FileSystem& file_system, Path root, CacheMode cache_mode,
                     std::vector<std::string> member_names)
    : file_system_(file_system),
      root_(std::move(root)),
      cache_mode_(cache_mode),
      member_names_(std::move(member_names)),
      entries_(list_entries()) {}

void TarPacker::set_executable_paths(const std::vector<std::string>& paths) {
  executable_paths_.emplace(paths.begin(), paths.end());
  for (TarEntry& entry : entries_) entry.is_executable = executable_paths_->contains(entry.path);
}

std::uint64_t TarPacker::compute_size_bytes() const {
  std::uint64_t size_bytes = kTarTrailer.size();
  visit_layout([&](ByteView framing) { size_bytes += framing.size(); },
               [&](const TarEntry& entry) { size_bytes += entry.size_bytes; });
  return size_bytes;
}

void TarPacker::write_parts(const ByteSink& sink, const FileWriter& write_large_file) const {
  visit_layout(sink, [&](const TarEntry& entry) {
    if (!write_large_file || entry.size_bytes < kMinimumDirectFileBytes) return write_content(entry, sink);
    if (!file_system_.get_status(root_ / entry.path)) throw make_change_error(root_ / entry.path);
    write_large_file(root_ / entry.path, entry.size_bytes);
  });
  check_entries();
  sink(kTarTrailer);
}

void TarPacker::check_entries() const {
  const std::vector<TarEntry> current_entries = list_entries();
  if (current_entries != entries_) {
    const auto [listed, current] = std::ranges::mismatch(entries_, current_entries);
    const bool is_added = current_entries.size() > entries_.size();
    throw make_change_error(root_ / (is_added ? current->path : listed->path));
  }
}

class TarPacker::Source {
 public:
  explicit Source(const TarPacker& packer) : packer_(packer) {}

  std::size_t read_bytes(MutableByteView bytes) {
    std::size_t size = 0;
    while (size < bytes.size()) {
      if (!unread_framing_.empty()) {
        const std::size_t count = std::min(unread_framing_.size(), bytes.size() - size);
        std::copy_n(unread_framing_.data(), count, &bytes[size]);
        unread_framing_ = unread_framing_.subspan(count);
        size += count;
      } else if (!unread_content_.empty()) {
        size += read_content(bytes.subspan(size, std::min(unread_content_.size(), bytes.size() - size)));
      } else if (next_index_ <= packer_.entries_.size()) {
        begin_next_entry();
      } else {
        break;
      }
    }
    return size;
  }

 private:
  std::size_t read_content(MutableByteView bytes) {
    if (file_->read_at(unread_content_.begin, bytes) < bytes.size()) throw make_change_error(path_);
    unread_content_.begin += bytes.size();
    std::array<std::uint8_t, 1> excess{};
    if (unread_content_.empty() && file_->read_at(unread_content_.end, excess) > 0)
      throw make_change_error(path_);
    return bytes.size();
  }

  // The trailer follows the last entry.
  void begin_next_entry() {
    framing_.assign(-unread_content_.end % kTarBlockBytes, 0);
    if (next_index_ == packer_.entries_.size()) {
      packer_.check_entries();
      framing_.resize(framing_.size() + kTarTrailer.size());
    } else {
      const TarEntry& entry = packer_.entries_[next_index_];
      std::ranges::copy(format_header(entry), std::back_inserter(framing_));
      unread_content_ = {0, entry.size_bytes};
      if (!entry.is_directory) open_file(entry);
    }
    unread_framing_ = framing_;
    ++next_index_;
  }

  void open_file(const TarEntry& entry) {
    path_ = packer_.root_ / entry.path;
    if (!packer_.file_system_.get_status(path_)) throw make_change_error(path_);
    file_ = packer_.file_system_.open_file(path_, OpenMode::kRead, CacheMode::kBuffered);
    if (entry.size_bytes == 0) read_content({});  // A file in /proc has size 0 whatever its content.
  }

  const TarPacker& packer_;
  std::size_t next_index_ = 0;
  Bytes framing_;
  ByteView unread_framing_;
  Path path_;
  std::unique_ptr<File> file_;
  Range unread_content_;
};

ByteSource TarPacker::create_source() const {
  return std::bind_front(&Source::read_bytes, std::make_shared<Source>(*this));
}

void TarPacker::write_range(Range range, const ByteSink& sink) const {
  std::uint64_t offset = 0;
  // Passes the archive's next size_bytes, and returns the part of them that is in `range`.
  const auto advance_offset = [&](std::uint64_t size_bytes) {
    const std::uint64_t begin = std::exchange(offset, offset + size_bytes);
    return Range{std::clamp(range.begin, begin, offset) - begin,
                 std::clamp(range.end, begin, offset) - begin};
  };
  const auto write_framing = [&](ByteView framing) {
    if (const Range part = advance_offset(framing.size()); !part.empty())
      sink(framing.subspan(part.begin, part.size()));
  };
  visit_layout(write_framing, [&](const TarEntry& entry) {
    if (const Range part = advance_offset(entry.size_bytes); !part.empty())
      read_file_range(file_system_, root_ / entry.path, part, sink);
  });
  write_framing(kTarTrailer);
}

bool TarPacker::has_equal_framing(File& tar_file) const {
  std::uint64_t offset = 0;
  bool is_equal = true;
  const auto compare_framing = [&](ByteView framing) {
    Bytes stored(framing.size());
    is_equal =
        is_equal && tar_file.read_at(offset, stored) == stored.size() && std::ranges::equal(stored, framing);
    offset += framing.size();
  };
  visit_layout(compare_framing, [&](const TarEntry& entry) { offset += entry.size_bytes; });
  compare_framing(kTarTrailer);
  return is_equal && offset == tar_file.get_size();
}

std::vector<TarEntry> TarPacker::list_entries() const {
  std::vector<TarEntry> entries;
  append_entries({}, entries);
  return entries;
}

void TarPacker::append_entries(const Path& relative_directory, std::vector<TarEntry>& entries) const {
  const bool is_selected = relative_directory.empty() && !member_names_.empty();
  for (const std::string& name :
       is_selected ? member_names_ : file_system_.list_directory(root_ / relative_directory)) {
    const std::string relative_path = relative_directory / name;
    const std::string path = root_ / relative_path;
    if (relative_path.size() > kMaximumTarPathBytes) {
      throw Error(ErrorCode::kInvalidArgument, "{} has a relative path of {} bytes; the limit is {}", path,
                  relative_path.size(), kMaximumTarPathBytes);
    }
    const std::optional<FileStatus> status = file_system_.get_status(path);
    if (!status)
      throw Error(ErrorCode::kInvalidArgument, "{} is a dangling symbolic link, or was removed", path);
    if (status->is_special) {
      throw Error(ErrorCode::kInvalidArgument, "{} is neither a regular file nor a directory", path);
    }
    if (status->is_directory) {
      entries.push_back({.path = relative_path, .is_directory = true});
      append_entries(relative_path, entries);
    } else {
      entries.push_back(
          {relative_path, false, status->size_bytes, status->modification_stamp,
           executable_paths_ ? executable_paths_->contains(relative_path) : status->is_executable});
    }
  }
}

void TarPacker::write_content(const TarEntry& entry, const ByteSink& sink) const {
  const Path path = root_ / entry.path;
  if (!file_system_.get_status(path)) throw make_change_error(path);
  std::uint64_t remaining_bytes = entry.size_bytes;
  const CacheMode cache_mode =
      entry.size_bytes < kMinimumDirectFileBytes ? CacheMode::kBuffered : cache_mode_;
  BulkReader(file_system_, path, cache_mode).read_to_end([&](ByteView chunk) {
    if (chunk.size() > remaining_bytes) throw make_change_error(path);
    remaining_bytes -= chunk.size();
    sink(chunk);
  });
  if (remaining_bytes > 0) throw make_change_error(path);
}

void TarPacker::visit_layout(const ByteSink& framing_sink,
                             const std::function<void(const TarEntry&)>& content_visitor) const {
  for (const TarEntry& entry : entries_) {
    framing_sink(format_header(entry));
    if (entry.is_directory) continue;
    content_visitor(entry);
    if (const std::size_t remainder = entry.size_bytes % kTarBlockBytes; remainder > 0) {
      framing_sink(ByteView(kTarTrailer).first(kTarBlockBytes - remainder));
    }
  }
}

TarRangeReader::TarRangeReader(FileSystem& file_system, Path root)
    : file_system_(file_system), root_(std::move(root)) {
  const TarPacker packer(file_system, root_);
  for (const TarEntry& entry : packer.get_entries()) {
    entries_[size_bytes_] = entry;
    size_bytes_ += format_header(entry).size() + round_up_to_multiple(entry.size_bytes, kTarBlockBytes);
  }
  size_bytes_ += kTarTrailer.size();
}

// Like TarPacker, it reads small files through the page cache: each direct read would wait for the disk.
std::size_t TarRangeReader::read_member(const TarEntry& entry, std::uint64_t offset,
                                        MutableByteView bytes) const {
  const Path path = root_ / entry.path;
  if (entry.size_bytes >= kMinimumDirectFileBytes) return read_uncached(file_system_, path, offset, bytes);
  return file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered)->read_at(offset, bytes);
}

std::size_t TarRangeReader::read_at(std::uint64_t offset, MutableByteView bytes) const {
  const Range range{offset, std::clamp(size_bytes_, offset, offset + bytes.size())};
  // Returns the part of `bytes` from `offset` to `end`, and advances `offset`.
  const auto take_view = [&](std::uint64_t end) {
    const std::uint64_t begin = std::exchange(offset, std::uint64_t{std::clamp(end, offset, range.end)});
    return bytes.subspan(begin - range.begin, offset - begin);
  };
  for (auto next = entries_.empty() ? entries_.end() : std::prev(entries_.upper_bound(offset));
       next != entries_.end() && offset < range.end; ++next) {
    const auto& [header_offset, entry] = *next;
    const Bytes header = format_header(entry);
    const std::uint64_t content_offset = header_offset + header.size();
    std::ranges::fill(take_view(header_offset), 0);
    if (const MutableByteView view = take_view(content_offset); !view.empty())
      std::copy_n(&header[offset - view.size() - header_offset], view.size(), view.data());
    const MutableByteView view = take_view(content_offset + entry.size_bytes);
    if (!view.empty() && read_member(entry, offset - view.size() - content_offset, view) < view.size())
      return offset - view.size() - range.begin;
  }
  std::ranges::fill(take_view(range.end), 0);
  return range.size();
}

}  // namespace obt
