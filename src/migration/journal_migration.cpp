#include "migration/journal_migration.h"

#include <spdlog/spdlog.h>

#include "custody/store/payload/payload_index.h"
#include "migration/version_1_journal.h"

namespace obt {
namespace {

constexpr std::uint64_t kFirstSequence = 1;

// Copies blobs into new logs, each of one frame without entries.
class BlobCopier {
 public:
  BlobCopier(FileSystem& file_system, const JournalFiles& files, std::uint64_t first_log_number)
      : file_system_(file_system), files_(files), log_number_(first_log_number) {}

  JournalPosition copy_blob(JournalPosition source, std::size_t size_bytes) {
    if (blobs_.size() >= kLogRotationBytes) finish_log();
    const std::size_t offset = blobs_.size();
    blobs_.resize(offset + size_bytes);
    if (const Path path = files_.get_log_path(source.log_number); file_system_.get_status(path)) {
      read_readable_blocks(*file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered),
                           source.offset, MutableByteView(blobs_).subspan(offset));
    }
    return {log_number_, sizeof(FrameHeader) + offset};
  }

  // Returns the next unused log number.
  std::uint64_t finish_log() {
    const auto file = file_system_.open_file(files_.get_log_path(log_number_), OpenMode::kCreateExclusive,
                                             CacheMode::kBuffered);
    file->write_at(0,
                   encode_frame({log_number_, 0}, kFirstSequence, {}, std::exchange(blobs_, {})).get_view());
    file->sync_data();
    file_system_.sync_directory(files_.get_directory());
    return ++log_number_;
  }

 private:
  FileSystem& file_system_;
  const JournalFiles& files_;
  std::uint64_t log_number_;
  Bytes blobs_;
};

std::size_t compute_blob_bytes(const PayloadDescriptor& descriptor, std::uint64_t key) {
  if (key == kParityBlobKey)
    return StripeParity(descriptor.size_bytes, descriptor.segment_bytes).get_bytes().size();
  const std::uint64_t remaining_bytes = descriptor.size_bytes - key * descriptor.segment_bytes;
  return sizeof(SegmentRecord) + std::min<std::uint64_t>(descriptor.segment_bytes, remaining_bytes);
}

void add_record_backup(FileSystem& file_system, const Path& data_directory, const PayloadRecord& record) {
  const PayloadFiles files(std::make_shared<FileCache>(file_system), data_directory, record.file_number);
  if (!file_system.get_status(files.get_path(PayloadFile::kStates))) return;
  files.write_record_backup(count_segments(record.descriptor.size_bytes, record.descriptor.segment_bytes));
  files.open_file(PayloadFile::kStates)->sync_data();
}

}  // namespace

void migrate_journal(FileSystem& file_system, const Path& data_directory) {
  const JournalFiles files(file_system, data_directory);
  std::optional<Version1Journal> journal = read_version_1_journal(file_system, files);
  if (!journal) return;
  // An interrupted migration leaves logs and a temporary snapshot.
  const JournalFiles::Listing listing = files.list_files();
  for (const std::uint64_t number : journal->newer_log_numbers)
    file_system.remove_path(files.get_log_path(number));
  for (const Path& path : listing.obsolete_paths) file_system.remove_path(path);
  if (journal->has_lost_commits) files.quarantine_files(listing);

  const std::uint64_t last_log_number = listing.log_numbers.empty() ? 0 : listing.log_numbers.back();
  BlobCopier copier(file_system, files, std::max(listing.snapshot_number, last_log_number) + 1);
  for (auto& [key, entry] : journal->entries) {
    if (entry.table != kPayloadIndexTable) continue;
    auto record = decode_stored_value<PayloadRecord>(*entry.value);
    if (!is_valid_descriptor(record.descriptor)) continue;
    for (auto& [blob_key, position] : record.blob_positions) {
      position = copier.copy_blob(position, compute_blob_bytes(record.descriptor, blob_key));
    }
    if (record.has_parity && record.file_number != 0) add_record_backup(file_system, data_directory, record);
    entry.value = encode_stored_value(record);
  }
  DiskReserve reserve(file_system, files.get_reserve_path());
  files.replace_snapshot(copier.finish_log(), reserve, [&](const EntryVisitor& visitor) {
    for (auto& [key, entry] : journal->entries) visitor(entry);
    return kFirstSequence;
  });
  spdlog::info("event=store_migrated version={} record_count={}", kJournalFormatVersion,
               journal->entries.size());
}

}  // namespace obt
