#include "custody/store/payload/stored_extents.h"

#include "custody/store/payload/payload_index.h"

namespace obt {
namespace {

void add_inline_extents(const PayloadRecord& record, const JournalFiles& journal,
                        std::vector<StoredExtent>& extents) {
  const PayloadDescriptor& descriptor = record.descriptor;
  for (const auto& [key, position] : record.blob_positions) {
    const Range range{key * descriptor.segment_bytes,
                      std::min((key + 1) * descriptor.segment_bytes, descriptor.size_bytes)};
    if (key == kParityBlobKey || !record.ranges.contains_range(range)) continue;
    extents.push_back({descriptor, range, journal.get_log_path(position.log_number),
                       position.offset + sizeof(SegmentRecord)});
  }
}

}  // namespace

std::vector<StoredExtent> list_stored_extents(FileSystem& file_system, const Path& data_directory) {
  const JournalFiles journal(file_system, data_directory);
  if (!file_system.get_status(journal.get_directory())) return {};
  const auto file_cache = std::make_shared<FileCache>(file_system);
  std::vector<StoredExtent> extents;
  journal.replay_records(journal.list_files(), [&](const JournalEntry& entry) {
    if (entry.table != kPayloadIndexTable) return;
    const auto record = decode_stored_value<PayloadRecord>(*entry.value);
    if (record.file_number == 0) return add_inline_extents(record, journal, extents);
    const PayloadFiles files(file_cache, data_directory, record.file_number);
    const bool is_hard_linked = files.is_hard_linked();
    for (const Range range : record.ranges) {
      extents.push_back(
          {record.descriptor, range, files.get_path(PayloadFile::kData), range.begin, is_hard_linked});
    }
  });
  return extents;
}

}  // namespace obt
