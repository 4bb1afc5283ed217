// The layout of a small payload: blobs in the journal's logs, so that it costs no file and no sync of its
// own.
#pragma once

#include "custody/store/journal/journal.h"
#include "custody/store/payload/payload_storage.h"

namespace obt {

inline constexpr std::uint64_t kMaximumInlineBytes = 256 * kKibibyte;

// A blob's key is the index of its segment, or kParityBlobKey. A segment's blob is its SegmentRecord followed
// by its data.
inline constexpr std::uint64_t kParityBlobKey = 127;
static_assert(kParityBlobKey >= kMaximumInlineBytes / kMinimumSegmentBytes);
using Blobs = std::map<std::uint64_t, Bytes>;
using BlobPositions = std::map<std::uint64_t, JournalPosition>;

Blobs create_segment_blobs(const Fragment& fragment);  // Requires inner_states.

class InlineStorage final : public PayloadStorage {
 public:
  InlineStorage(const PayloadDescriptor& descriptor, bool has_parity, BlobPositions positions,
                const JournalFiles& journal_files, FileCache& file_cache)
      : PayloadStorage(descriptor, has_parity),
        journal_files_(journal_files),
        file_cache_(file_cache),
        positions_(std::move(positions)) {}

  // These two do not block.
  BlobPositions get_positions() const;
  void set_position(std::uint64_t key, JournalPosition position);
  std::optional<Path> get_file_path() const override { return std::nullopt; }

 private:
  RawSegments read_segments(Range range) override;
  RawSegments recover_segments(Range range) override;
  void read_parity(std::uint64_t stripe_index, MutableByteView symbols) override;
  void overwrite_segment(std::uint64_t offset, ByteView segment) override;

  using BlobReader = std::function<UnreadableBlocks(JournalPosition, MutableByteView)>;

  RawSegments read_segment_blobs(Range range, const BlobReader& reader) const;
  UnreadableBlocks read_blob(JournalPosition position, MutableByteView blob) const;
  JournalPosition get_position(std::uint64_t key) const;
  std::shared_ptr<File> open_log(JournalPosition position) const;

  const JournalFiles& journal_files_;
  FileCache& file_cache_;
  mutable std::mutex mutex_;
  BlobPositions positions_;
};

}  // namespace obt
