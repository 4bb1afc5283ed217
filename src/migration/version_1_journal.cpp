#include "migration/version_1_journal.h"

#include <cstring>

namespace obt {
namespace {

constexpr std::size_t kScanWindowBytes = 16 * kKibibyte;

struct Version1Header {
  boost::endian::little_uint16_t magic;
  boost::endian::little_uint16_t version;
  boost::endian::little_uint32_t blob_bytes;
  boost::endian::little_uint32_t blob_crc;
  std::array<std::uint8_t, 12> blob_sums;
  boost::endian::little_uint32_t entry_bytes;
  boost::endian::little_uint32_t entry_crc;
  boost::endian::little_uint32_t header_crc;
};
static_assert(sizeof(Version1Header) == sizeof(FrameHeader));
constexpr std::size_t kPrefixBytes = 2 * sizeof(Version1Header);

class Version1File {
 public:
  Version1File(FileSystem& file_system, const Path& path, std::uint64_t number)
      : number_(number),
        file_(file_system.open_file(path, OpenMode::kRead, CacheMode::kBuffered)),
        size_bytes_(file_->get_size()) {}

  std::optional<std::uint16_t> find_version() {
    const std::optional<Frame> frame = find_frame(0);
    return frame ? std::optional<std::uint16_t>(frame->header.version) : std::nullopt;
  }

  void apply_frames(Version1Journal& journal) {
    std::uint64_t valid_end = 0;
    for (std::optional<Frame> frame = find_frame(0), next; frame; frame = next) {
      next = find_frame(frame->get_end_offset());
      journal.has_lost_commits |= frame->offset != valid_end;
      const std::optional<Bytes> entries = read_entries(*frame);
      if (!entries || (!next && is_torn(*frame))) continue;
      valid_end = frame->get_end_offset();
      visit_encoded_entries(*entries, [&](JournalEntry& entry) {
        const std::pair key(entry.table, std::string(as_text(entry.key)));
        journal.entries.erase(key);
        if (entry.value) journal.entries.emplace(key, std::move(entry));
      });
    }
    journal.has_lost_commits |= has_unreadable_blocks_;
  }

 private:
  struct Frame {
    std::uint64_t offset;
    Version1Header header;

    std::uint64_t get_entry_offset() const { return offset + kPrefixBytes + header.blob_bytes; }
    std::uint64_t get_end_offset() const { return get_entry_offset() + 2ULL * header.entry_bytes; }
  };

  Bytes read_bytes(std::uint64_t offset, std::uint64_t size) {
    Bytes bytes(std::min(size, size_bytes_ - std::min(offset, size_bytes_)));
    has_unreadable_blocks_ |= !read_readable_blocks(*file_, offset, bytes).ranges.empty();
    return bytes;
  }

  // The first frame at or after `offset`, of any version.
  std::optional<Frame> find_frame(std::uint64_t offset) {
    for (Bytes window = read_bytes(offset, kPrefixBytes); window.size() >= kPrefixBytes;
         window = read_bytes(offset, kScanWindowBytes)) {
      for (ByteView rest = window; rest.size() >= kPrefixBytes; rest = rest.subspan(1), ++offset) {
        for (const ByteView copy : {rest, rest.subspan(sizeof(Version1Header))}) {
          if (!decode_frame_version(copy, {number_, offset})) continue;
          Frame frame{offset};
          std::memcpy(&frame.header, copy.data(), sizeof frame.header);
          return frame;
        }
      }
    }
    return std::nullopt;
  }

  bool is_torn(const Frame& frame) {
    return frame.get_end_offset() > size_bytes_ ||
           compute_crc32c(read_bytes(frame.offset + kPrefixBytes, frame.header.blob_bytes)) !=
               frame.header.blob_crc;
  }

  std::optional<Bytes> read_entries(const Frame& frame) {
    for (const std::uint64_t offset :
         {frame.get_entry_offset(), frame.get_entry_offset() + frame.header.entry_bytes}) {
      Bytes entries = read_bytes(offset, frame.header.entry_bytes);
      if (compute_crc32c(entries) == frame.header.entry_crc) return entries;
    }
    return std::nullopt;
  }

  const std::uint64_t number_;
  const std::unique_ptr<File> file_;
  const std::uint64_t size_bytes_;
  bool has_unreadable_blocks_ = false;
};

}  // namespace

std::optional<Version1Journal> read_version_1_journal(FileSystem& file_system, const JournalFiles& files) {
  if (!file_system.get_status(files.get_directory())) return std::nullopt;
  const JournalFiles::Listing listing = files.list_files();
  std::vector<std::pair<Path, std::uint64_t>> sources;
  if (const std::uint64_t number = listing.snapshot_number)
    sources.emplace_back(files.get_snapshot_path(number), number);
  for (const std::uint64_t number : listing.log_numbers) {
    if (number >= listing.snapshot_number) sources.emplace_back(files.get_log_path(number), number);
  }

  std::optional<Version1Journal> journal;
  for (const auto& [path, number] : sources) {
    Version1File file(file_system, path, number);
    const std::optional<std::uint16_t> version = file.find_version();
    if (version == 1) {
      file.apply_frames(journal ? *journal : journal.emplace());
    } else if (version == kJournalFormatVersion && journal) {
      journal->newer_log_numbers.push_back(number);
    } else if (version) {
      return std::nullopt;
    }
  }
  return journal;
}

}  // namespace obt
