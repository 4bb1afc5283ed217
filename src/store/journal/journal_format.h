// The files of the journal: logs and snapshots, both sequences of frames. See docs/disk-format.md.
#pragma once

#include <functional>

#include "core/file_system.h"
#include "wire/serialization.h"

namespace obt {

struct JournalEntry {
  std::uint32_t table = 0;
  Bytes key;
  std::optional<Bytes> value;  // nullopt erases the key.

  OBT_FIELDS(table, key, value)
};

// A position in a log. Log numbers start at 1.
struct LogPosition {
  std::uint64_t log_number = 0;
  std::uint64_t offset = 0;

  OBT_FIELDS(log_number, offset)
};

// The bytes of a frame that precede its blobs: two copies of its header.
inline constexpr std::size_t kFramePrefixBytes = 72;

// `entries` is a concatenation of encoded JournalEntry values. The frame is valid at `position` only.
Bytes encode_frame(LogPosition position, ByteView entries, ByteView blobs);

// Blocking access to a journal's directory. Snapshot N holds the records that result from the logs before N.
class JournalFiles {
 public:
  struct Listing {
    std::uint64_t snapshot_number = 0;       // 0 if there is no snapshot.
    std::vector<std::uint64_t> log_numbers;  // Ascending. Those below snapshot_number matter for blobs only.
    std::vector<Path> obsolete_paths;
  };
  struct ReplaySummary {
    std::uint64_t live_bytes = 0;                    // Keys and values that were visited.
    std::uint64_t obsolete_bytes = 0;                // Keys and values that were superseded.
    std::optional<std::uint64_t> last_frame_offset;  // Of the last complete commit in the last log.
  };

  JournalFiles(FileSystem& file_system, const Path& data_directory)
      : file_system_(file_system), directory_(data_directory / "journal") {}

  const Path& get_directory() const { return directory_; }
  Path get_log_path(std::uint64_t number) const;
  Path get_snapshot_path(std::uint64_t number) const;
  Listing list_files() const;

  // Visits the current value of each key. Memory follows the number of keys in the logs, not their values.
  // Throws kMalformedData for a newer format version.
  ReplaySummary replay_records(const Listing& listing,
                               const std::function<void(JournalEntry&)>& visitor) const;
  // Requires a frame at `position`. Corrects one wrong byte in its blobs.
  Bytes read_frame(LogPosition position) const;
  // Durably replaces the current snapshot by snapshot `number`. Returns its ReplaySummary::live_bytes.
  std::uint64_t compact_logs(std::uint64_t number) const;

 private:
  std::uint64_t write_snapshot(File& file, const Listing& listing, std::uint64_t number) const;

  FileSystem& file_system_;
  Path directory_;
};

}  // namespace obt
