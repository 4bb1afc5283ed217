#include "roles/orbital/bases/base_copy.h"

#include <spdlog/spdlog.h>

#include "base/core/file_operations.h"
#include "base/wire/stored_value.h"
#include "custody/store/disk_space.h"

namespace obt {
namespace {

struct StoredIndex {
  std::vector<IndexedBlock> blocks;

  OBT_FIELDS(blocks)
};

}  // namespace

void BaseCopy::write_range(std::uint64_t offset, ByteView bytes) {
  if (is_discarded_) return;
  if (offset + bytes.size() > limit_bytes_) return discard_files();
  try {
    const std::shared_lock lock(removal_mutex_);
    const std::shared_ptr<File> file = open_for_writing();
    require_payload_space(file_system_, path_.parent_path(), bytes.size());
    file->write_at(offset, bytes);
    written_bytes_ += bytes.size();
  } catch (const Error& error) {
    spdlog::info("event=base_copy_discarded error=\"{}\"", error.what());
    discard_files();
  }
}

void BaseCopy::read_written_range(std::uint64_t offset, MutableByteView bytes) {
  const std::shared_lock lock(removal_mutex_);
  create_range_reader(open_for_writing())(offset, bytes);
}

void BaseCopy::finish_writing(const std::vector<IndexedBlock>& index) {
  const std::shared_lock removal_lock(removal_mutex_);
  open_for_writing()->sync_data();
  const std::scoped_lock lock(mutex_);
  file_.reset();
  if (!is_discarded_)
    replace_file_durably(file_system_, get_index_path(), encode_stored_value(StoredIndex{index}));
}

// Freeing a large file takes seconds. Its bytes count until then, so that a push waits for them and is not
// refused.
void BaseCopy::discard_files() {
  is_discarded_ = true;
  const std::scoped_lock lock(removal_mutex_, mutex_);
  file_.reset();
  try {
    for (const Path& path : {path_, get_index_path()}) file_system_.remove_path(path);
    // A journaling file system reuses the blocks only after it has committed the removal.
    if (written_bytes_ > 0) file_system_.sync_directory(path_.parent_path());
  } catch (const Error& error) {
    spdlog::warn("the next start will remove {}: {}", path_.string(), error.what());
  }
  written_bytes_ = 0;
}

std::optional<EncodingBase> BaseCopy::open_base() const {
  try {
    RangeReader reader =
        create_range_reader(file_system_.open_file(path_, OpenMode::kRead, CacheMode::kBuffered));
    return EncodingBase{
        decode_stored_value<StoredIndex>(read_whole_file(file_system_, get_index_path())).blocks,
        std::move(reader), /*has_cheap_partial_reads=*/true};
  } catch (const Error& error) {
    spdlog::warn("event=base_unreadable path={} error=\"{}\"", path_.string(), error.what());
    return std::nullopt;
  }
}

ByteSource BaseCopy::open_source() const {
  const std::shared_ptr<File> file = file_system_.open_file(path_, OpenMode::kRead, CacheMode::kBuffered);
  return [file, offset = std::uint64_t{0}](MutableByteView bytes) mutable {
    const std::size_t count = file->read_at(offset, bytes);
    offset += count;
    return count;
  };
}

std::shared_ptr<File> BaseCopy::open_for_writing() {
  const std::scoped_lock lock(mutex_);
  if (is_discarded_) throw Error(ErrorCode::kNotFound, "{} was discarded", path_.string());
  if (!file_) {
    create_directories_durably(file_system_, path_.parent_path());
    file_ = file_system_.open_file(path_, OpenMode::kCreateIfMissing, CacheMode::kBuffered);
  }
  return file_;
}

}  // namespace obt
