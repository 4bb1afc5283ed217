// layouts/SHA256_OF_KEY/SHA256 holds the size of a LayoutRecord in 8 bytes, that record, and the framing.
#include "archive/object_store/directory/tar_layout.h"

#include <endian.h>

#include "archive/object_store/record_format.h"
#include "base/core/file_operations.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr const char* kLayoutsKey = "layouts";
constexpr const char* kWholeArchivesKey = "tars";  // Releases up to 0.3.0 kept the whole archive there.

using SizeField = std::array<std::uint8_t, sizeof(std::uint64_t)>;

struct LayoutRecord {
  std::string key;
  std::string staging_name;
  std::uint64_t archive_bytes = 0;
  TarMembers members;
  std::string link_key;  // Of a copy: the directory with hard links to the object's files.

  OBT_FIELDS(key, staging_name, archive_bytes, members, link_key)
};

// Visits the archive's nonempty ranges in order. The path of framing is empty.
void visit_extents(const LayoutRecord& layout,
                   const std::function<void(Range, const std::string&)>& visitor) {
  std::map<std::uint64_t, const TarMembers::value_type*> files;
  for (const auto& item : layout.members) {
    if (item.second.size_bytes > 0) files[item.second.offset] = &item;
  }
  std::uint64_t end = 0;
  for (const auto& [offset, file] : files) {
    if (end < offset) visitor({end, offset}, "");
    end = offset + file->second.size_bytes;
    visitor({offset, end}, file->first);
  }
  if (end < layout.archive_bytes) visitor({end, layout.archive_bytes}, "");
}

// Also returns the offset of the framing. Throws kMalformedData.
std::pair<LayoutRecord, std::uint64_t> read_layout(File& file, const Path& path) {
  SizeField field{};
  file.read_at(0, field);
  Bytes record(std::min<std::uint64_t>(le64toh(std::bit_cast<std::uint64_t>(field)), file.get_size()));
  file.read_at(field.size(), record);
  return {decode_record<LayoutRecord>(path, record), field.size() + record.size()};
}

void write_layout(FileSystem& file_system, const Path& path, const LayoutRecord& layout, File& source,
                  const std::vector<Range>& framing) {
  const auto file = file_system.open_file(path, OpenMode::kCreateExclusive, CacheMode::kBuffered);
  ChunkAssembler output(kBulkChunkBytes, std::bind_front(&File::write_at, file.get()));
  const Bytes record = encode_record(layout);
  output.append_bytes(std::bit_cast<SizeField>(std::uint64_t{htole64(record.size())}));
  output.append_bytes(record);
  for (Range range : framing) {
    for (Bytes chunk; !range.empty(); range.begin += chunk.size()) {
      chunk.resize(std::min(kBulkChunkBytes, range.size()));
      if (source.read_at(range.begin, chunk) < chunk.size())
        throw Error(ErrorCode::kUnavailable, "the staged archive of {} was truncated", layout.key);
      output.append_bytes(chunk);
    }
  }
  output.flush_chunk();
  file->sync_data();
}

}  // namespace

std::size_t ForeignTarReader::read_at(std::uint64_t offset, MutableByteView bytes) const {
  std::size_t size = 0;
  for (auto next = extents_.upper_bound(offset); next != extents_.end() && size < bytes.size(); ++next) {
    const auto& [end, extent] = *next;
    const std::uint64_t distance = offset + size - extent.begin;
    const MutableByteView view =
        bytes.subspan(size, std::min<std::uint64_t>(bytes.size() - size, end - offset - size));
    const std::size_t count = extent.member_path.empty()
                                  ? layout_file_->read_at(extent.layout_offset + distance, view)
                                  : read_uncached(file_system_, root_ / extent.member_path, distance, view);
    size += count;
    if (count < view.size()) break;
  }
  return size;
}

void ForeignTarReader::write_range(Range range, const ByteSink& sink) const {
  const Buffer buffer = Buffer::allocate_aligned(kBulkChunkBytes);
  while (!range.empty()) {
    const MutableByteView chunk = buffer.get_view().first(std::min(buffer.size(), range.size()));
    const std::size_t size = read_at(range.begin, chunk);
    sink(chunk.first(size));
    if (size < chunk.size()) return;
    range.begin += size;
  }
}

Path TarLayoutStore::get_key_directory(const std::string& key) const {
  return store_root_ / kLayoutsKey / format_hex(compute_sha256(as_bytes(key)));
}

void TarLayoutStore::save_layout(const StagedObject& object, const TarMembers& members, File& tar_file,
                                 const Path& temporary_path) {
  const LayoutRecord layout{object.descriptor.key, object.staging_name, tar_file.get_size(), members};
  std::vector<Range> framing;
  visit_extents(layout, [&](Range range, const std::string& member_path) {
    if (member_path.empty()) framing.push_back(range);
  });
  write_layout(file_system_, temporary_path, layout, tar_file, framing);
  const Path directory = get_key_directory(layout.key);
  const std::scoped_lock lock(mutex_);
  create_directories_durably(file_system_, directory);
  file_system_.rename_path(temporary_path, directory / format_hex(object.descriptor.sha256),
                           RenameMode::kReplace);
  file_system_.sync_directory(directory);
}

// The key's directory appears with its content, so collect_layouts() of another instance never finds it
// empty.
void TarLayoutStore::copy_layout(const ObjectDescriptor& source, const std::string& link_key,
                                 const Path& temporary_path) {
  const Path source_path = get_key_directory(source.key) / format_hex(source.sha256);
  if (!file_system_.get_status(source_path)) return;
  const auto file = file_system_.open_file(source_path, OpenMode::kRead, CacheMode::kBuffered);
  auto [layout, framing_offset] = read_layout(*file, source_path);
  layout.link_key = link_key;
  create_directories_durably(file_system_, temporary_path);
  write_layout(file_system_, temporary_path / source_path.filename(), layout, *file,
               {{framing_offset, file->get_size()}});
  file_system_.sync_directory(temporary_path);
  remove_layouts(link_key);
  file_system_.rename_path(temporary_path, get_key_directory(link_key), RenameMode::kNoReplace);
  file_system_.sync_directory(store_root_ / kLayoutsKey);
}

std::unique_ptr<ForeignTarReader> TarLayoutStore::open_reader(const ObjectDescriptor& descriptor,
                                                              const Path& path) const {
  const Path directory = get_key_directory(descriptor.key);
  Path layout_path = directory / format_hex(descriptor.sha256);
  if (descriptor.sha256 == Sha256Digest{} && file_system_.get_status(directory)) {
    const std::vector<std::string> names = file_system_.list_directory(directory);
    if (names.size() == 1) layout_path = directory / names.front();
  }
  const bool is_whole_archive = !file_system_.get_status(layout_path);
  if (is_whole_archive) layout_path = store_root_ / kWholeArchivesKey / format_hex(descriptor.sha256);
  if (!file_system_.get_status(layout_path)) return nullptr;
  auto file = file_system_.open_file(layout_path, OpenMode::kRead, CacheMode::kBuffered);
  LayoutRecord layout;
  std::uint64_t framing_offset = 0;
  try {
    if (is_whole_archive) {
      layout = {.archive_bytes = file->get_size(), .members = list_tar_members(file_system_, layout_path)};
    } else {
      std::tie(layout, framing_offset) = read_layout(*file, layout_path);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData && error.get_code() != ErrorCode::kInvalidArgument)
      throw;
    log_damaged_record(layout_path, error);
    return nullptr;
  }
  std::vector<TarEntry> entries = TarPacker(file_system_, path).get_entries();
  for (TarEntry& entry : entries) {
    // Not every release that kept whole archives unpacked the executable bits.
    if (is_whole_archive && layout.members.contains(entry.path))
      entry.is_executable = layout.members.at(entry.path).is_executable;
  }
  if (!has_equal_members(layout.members, entries)) return nullptr;
  std::unique_ptr<ForeignTarReader> reader(new ForeignTarReader(file_system_, path, std::move(file)));
  visit_extents(layout, [&](Range range, const std::string& member_path) {
    reader->extents_[range.end] = {range.begin, member_path, is_whole_archive ? range.begin : framing_offset};
    if (member_path.empty()) framing_offset += range.size();
  });
  return reader;
}

void TarLayoutStore::remove_layouts(const std::string& key) {
  const Path directory = get_key_directory(key);
  if (!file_system_.get_status(directory)) return;
  file_system_.remove_path(directory);
  file_system_.sync_directory(directory.parent_path());
}

// An object moves from staging/ to its key, so they are tested in that order.
bool TarLayoutStore::is_layout_in_use(const Path& path) const {
  try {
    const LayoutRecord layout =
        read_layout(*file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered), path).first;
    return file_system_.get_status(store_root_ / kStagingKey / layout.staging_name) ||
           file_system_.get_status(store_root_ / layout.key) ||
           (!layout.link_key.empty() && file_system_.get_status(store_root_ / layout.link_key));
  } catch (const Error& error) {  // One unreadable layout or object must not stop other transfers.
    return error.get_code() != ErrorCode::kMalformedData;
  }
}

void TarLayoutStore::collect_layouts() {
  const std::scoped_lock lock(mutex_);
  if (skipped_collection_count_ > 0) {
    --skipped_collection_count_;
    return;
  }
  const Path root = store_root_ / kLayoutsKey;
  std::size_t kept_count = 0;
  for (const std::string& key_name : file_system_.list_directory(root)) {
    const auto is_in_use = [&](const std::string& name) { return is_layout_in_use(root / key_name / name); };
    if (std::ranges::any_of(file_system_.list_directory(root / key_name), is_in_use)) {
      ++kept_count;
    } else {
      file_system_.remove_path(root / key_name);
    }
  }
  file_system_.sync_directory(root);
  skipped_collection_count_ = kept_count / 4;
}

}  // namespace obt
