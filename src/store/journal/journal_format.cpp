#include "store/journal/journal_format.h"

#include <spdlog/spdlog.h>

#include <boost/endian/arithmetic.hpp>
#include <charconv>
#include <cstring>
#include <unordered_map>

namespace obt {
namespace {

constexpr std::uint16_t kFrameMagic = 0x4a4f;
constexpr std::uint16_t kFormatVersion = 1;
constexpr std::size_t kSnapshotFrameBytes = 256 * kKibibyte;
constexpr std::size_t kScanWindowBytes = 64 * kKibibyte;

// If one byte changes, `plain` changes by its difference and `weighted` by that times its offset.
struct BlobSums {
  boost::endian::little_uint32_t plain;
  boost::endian::little_uint64_t weighted;
};

BlobSums compute_blob_sums(ByteView blobs) {
  std::uint32_t plain = 0;
  std::uint64_t weighted = 0;
  for (std::size_t offset = 0; offset < blobs.size(); ++offset) {
    plain += blobs[offset];
    weighted += offset * blobs[offset];
  }
  return {plain, weighted};
}

struct FrameHeader {
  boost::endian::little_uint16_t magic;
  boost::endian::little_uint16_t version;
  boost::endian::little_uint32_t blob_bytes;
  boost::endian::little_uint32_t blob_crc;
  BlobSums blob_sums;
  boost::endian::little_uint32_t entry_bytes;
  boost::endian::little_uint32_t entry_crc;
  boost::endian::little_uint32_t header_crc;

  ByteView get_view() const { return {reinterpret_cast<const std::uint8_t*>(this), sizeof *this}; }
  std::uint64_t get_frame_size() const { return kFramePrefixBytes + blob_bytes + 2ULL * entry_bytes; }
  std::uint32_t compute_crc(LogPosition position) const {
    return compute_crc32c(get_view().first(sizeof *this - sizeof header_crc),
                          compute_crc32c(encode_value(position)));
  }
};
static_assert(2 * sizeof(FrameHeader) == kFramePrefixBytes);

// Returns false, and changes nothing, if more than one byte is wrong.
bool correct_blobs(const FrameHeader& header, MutableByteView blobs) {
  if (compute_crc32c(blobs) == header.blob_crc) return true;
  const BlobSums sums = compute_blob_sums(blobs);
  const auto difference = static_cast<std::int32_t>(sums.plain - header.blob_sums.plain);
  const auto product = static_cast<std::int64_t>(sums.weighted - header.blob_sums.weighted);
  if (difference == 0 || product == INT64_MIN) return false;
  const auto offset = static_cast<std::size_t>(product / difference);
  if (offset >= blobs.size()) return false;
  blobs[offset] -= difference;
  if (compute_crc32c(blobs) == header.blob_crc) return true;
  blobs[offset] += difference;
  return false;
}

class FrameReader {
 public:
  FrameReader(FileSystem& file_system, Path path, std::uint64_t number)
      : path_(std::move(path)),
        number_(number),
        file_(file_system.open_file(path_, OpenMode::kRead, CacheMode::kBuffered)),
        size_bytes_(file_->get_size()) {}

  // Returns the offset of the last commit whose entries it visited.
  std::optional<std::uint64_t> visit_entries(const std::function<void(JournalEntry&)>& visitor) {
    std::optional<std::uint64_t> last_frame_offset;
    std::uint64_t valid_end = 0;
    for (std::optional<Frame> frame = find_frame(0), next; frame; frame = next) {
      const Range extent{frame->offset, frame->offset + frame->header.get_frame_size()};
      next = find_frame(extent.end);
      // A header is written after a frame only once that frame is synced, so only the last can be torn.
      if (!next && is_torn(*frame)) break;
      const std::optional<Bytes> entries = read_entries(*frame);
      if (!entries) continue;
      if (extent.begin != valid_end) {
        spdlog::error(
            "{}: both copies of the records at offsets {} to {} are corrupt; continuing without them",
            path_.string(), valid_end, extent.begin);
      }
      valid_end = extent.end;
      for (Decoder decoder(*entries); !decoder.get_remaining().empty();) {
        auto entry = decoder.read_value<JournalEntry>();
        visitor(entry);
        last_frame_offset = extent.begin;
      }
    }
    return last_frame_offset;
  }

  Bytes read_frame(std::uint64_t offset) {
    const FrameHeader header = find_frame(offset).value().header;
    Bytes frame(header.get_frame_size());
    file_->read_at(offset, frame);
    correct_blobs(header, MutableByteView(frame).subspan(kFramePrefixBytes, header.blob_bytes));
    return frame;
  }

 private:
  struct Frame {
    std::uint64_t offset;
    FrameHeader header;
  };

  Bytes read_bytes(std::uint64_t offset, std::uint64_t size) {
    Bytes bytes(std::min(size, size_bytes_));
    bytes.resize(file_->read_at(offset, bytes));
    return bytes;
  }

  std::optional<FrameHeader> decode_header(ByteView prefix, std::uint64_t offset) const {
    for (const std::size_t copy_offset : {std::size_t{0}, sizeof(FrameHeader)}) {
      FrameHeader header;
      std::memcpy(&header, &prefix[copy_offset], sizeof header);
      if (header.magic != kFrameMagic || header.header_crc != header.compute_crc({number_, offset})) continue;
      if (header.version > kFormatVersion) {
        throw Error(ErrorCode::kMalformedData, "{} has format version {}, but this program reads version {}",
                    path_.string(), header.version.value(), kFormatVersion);
      }
      return header;
    }
    return std::nullopt;
  }

  // The first frame at or after `offset`.
  std::optional<Frame> find_frame(std::uint64_t offset) {
    for (Bytes window = read_bytes(offset, kFramePrefixBytes); window.size() >= kFramePrefixBytes;
         window = read_bytes(offset, kScanWindowBytes)) {
      for (ByteView rest = window; rest.size() >= kFramePrefixBytes; rest = rest.subspan(1), ++offset) {
        if (const auto header = decode_header(rest, offset)) return Frame{offset, *header};
      }
    }
    return std::nullopt;
  }

  bool is_torn(const Frame& frame) {
    if (frame.offset + frame.header.get_frame_size() > size_bytes_) return true;
    Bytes blobs = read_bytes(frame.offset + kFramePrefixBytes, frame.header.blob_bytes);
    return !correct_blobs(frame.header, blobs);
  }

  std::optional<Bytes> read_entries(const Frame& frame) {
    const std::uint64_t first_offset = frame.offset + kFramePrefixBytes + frame.header.blob_bytes;
    for (const std::uint64_t offset : {first_offset, first_offset + frame.header.entry_bytes}) {
      Bytes entries = read_bytes(offset, frame.header.entry_bytes);
      if (compute_crc32c(entries) == frame.header.entry_crc) return entries;
    }
    return std::nullopt;
  }

  Path path_;
  std::uint64_t number_;
  std::unique_ptr<File> file_;
  std::uint64_t size_bytes_;
};

std::string get_qualified_key(const JournalEntry& entry) {
  return std::string(1, static_cast<char>(entry.table)).append(as_text(entry.key));
}

std::size_t count_entry_bytes(const JournalEntry& entry) {
  return entry.key.size() + (entry.value ? entry.value->size() : 0);
}

}  // namespace

Bytes encode_frame(LogPosition position, ByteView entries, ByteView blobs) {
  FrameHeader header{.magic = kFrameMagic,
                     .version = kFormatVersion,
                     .blob_bytes = static_cast<std::uint32_t>(blobs.size()),
                     .blob_crc = compute_crc32c(blobs),
                     .blob_sums = compute_blob_sums(blobs),
                     .entry_bytes = static_cast<std::uint32_t>(entries.size()),
                     .entry_crc = compute_crc32c(entries)};
  header.header_crc = header.compute_crc(position);
  Bytes frame(header.get_frame_size());
  auto output = frame.begin();
  for (const ByteView part : {header.get_view(), header.get_view(), blobs, entries, entries}) {
    output = std::ranges::copy(part, output).out;
  }
  return frame;
}

Path JournalFiles::get_log_path(std::uint64_t number) const {
  return directory_ / fmt::format("{:012}.log", number);
}

Path JournalFiles::get_snapshot_path(std::uint64_t number) const {
  return directory_ / fmt::format("{:012}.snapshot", number);
}

JournalFiles::Listing JournalFiles::list_files() const {
  Listing listing;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    std::uint64_t number = 0;
    const std::string_view suffix = std::from_chars(name.data(), name.data() + name.size(), number).ptr;
    if (suffix == ".log") listing.log_numbers.push_back(number);
    if (suffix == ".snapshot.tmp") listing.obsolete_paths.push_back(directory_ / name);
    if (suffix == ".snapshot") {
      const std::uint64_t older_number = std::exchange(listing.snapshot_number, number);
      if (older_number != 0) listing.obsolete_paths.push_back(get_snapshot_path(older_number));
    }
  }
  return listing;
}

JournalFiles::ReplaySummary JournalFiles::replay_records(
    const Listing& listing, const std::function<void(JournalEntry&)>& visitor) const {
  ReplaySummary summary;
  const auto visit_logs = [&](const std::function<void(JournalEntry&)>& log_visitor) {
    for (const std::uint64_t number : listing.log_numbers) {
      if (number < listing.snapshot_number) continue;
      summary.last_frame_offset =
          FrameReader(file_system_, get_log_path(number), number).visit_entries(log_visitor);
    }
  };
  const auto visit_entry = [&](JournalEntry& entry, bool is_latest) {
    const bool is_live = is_latest && entry.value;
    (is_live ? summary.live_bytes : summary.obsolete_bytes) += count_entry_bytes(entry);
    if (is_live) visitor(entry);
  };

  std::unordered_map<std::string, std::uint64_t> update_counts;
  visit_logs([&](JournalEntry& entry) { ++update_counts[get_qualified_key(entry)]; });
  if (const std::uint64_t number = listing.snapshot_number) {
    FrameReader(file_system_, get_snapshot_path(number), number).visit_entries([&](JournalEntry& entry) {
      visit_entry(entry, !update_counts.contains(get_qualified_key(entry)));
    });
  }
  visit_logs(
      [&](JournalEntry& entry) { visit_entry(entry, --update_counts[get_qualified_key(entry)] == 0); });
  return summary;
}

Bytes JournalFiles::read_frame(LogPosition position) const {
  return FrameReader(file_system_, get_log_path(position.log_number), position.log_number)
      .read_frame(position.offset);
}

std::uint64_t JournalFiles::compact_logs(std::uint64_t number) const {
  Listing listing = list_files();
  std::erase_if(listing.log_numbers, [&](std::uint64_t log_number) { return log_number >= number; });
  const Path temporary_path = get_snapshot_path(number).concat(".tmp");
  try {
    const auto file =
        file_system_.open_file(temporary_path, OpenMode::kCreateExclusive, CacheMode::kBuffered);
    const std::uint64_t live_bytes = write_snapshot(*file, listing, number);
    file_system_.rename_path(temporary_path, get_snapshot_path(number), RenameMode::kReplace);
    file_system_.sync_directory(directory_);
    for (const Path& path : list_files().obsolete_paths) file_system_.remove_path(path);
    return live_bytes;
  } catch (const Error&) {
    file_system_.remove_path(temporary_path);
    throw;
  }
}

std::uint64_t JournalFiles::write_snapshot(File& file, const Listing& listing, std::uint64_t number) const {
  Encoder encoder;
  std::uint64_t offset = 0;
  std::size_t buffered_bytes = 0;
  const auto flush_frame = [&] {
    const Bytes frame = encode_frame({number, offset}, std::exchange(encoder, {}).take_bytes(), {});
    file.write_at(offset, frame);
    offset += frame.size();
    buffered_bytes = 0;
  };
  const ReplaySummary summary = replay_records(listing, [&](JournalEntry& entry) {
    encoder.write(entry);
    buffered_bytes += count_entry_bytes(entry);
    if (buffered_bytes >= kSnapshotFrameBytes) flush_frame();
  });
  flush_frame();
  flush_frame();  // The seal, so that corruption of the last records is reported.
  file.sync_data();
  return summary.live_bytes;
}

}  // namespace obt
