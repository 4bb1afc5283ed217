// Divides a directory's tar archive at its entries into spans that can be verified by themselves.
// See journal/member-reads.md.
//
// Content::member_checksums has, for each span, its size and the CRC-64 of the archive up to its end.
#pragma once

#include "base/core/interval_set.h"
#include "format/content/containers/tar_header.h"

namespace obt {

// It bounds a manifest to 4 KiB. In an archive with more entries, the smallest ones share spans.
inline constexpr std::size_t kMaximumMemberSpanCount = 320;

struct MemberSpan {
  Range range;  // Whole entries, with their headers and padding.
  std::uint64_t begin_crc = 0;
  std::uint64_t end_crc = 0;
};

class MemberChecksumBuilder {
 public:
  void append_bytes(ByteView bytes);  // Takes the whole archive in order.
  // Returns no bytes unless all headers were understood.
  Bytes encode_checksums();

 private:
  void handle_header();
  void merge_spans(std::size_t maximum_count);

  TarHeaderWalker walker_;
  Bytes header_;
  std::uint64_t offset_ = 0;
  std::uint64_t crc_ = 0;
  bool is_entry_open_ = false;  // The last header was an extension of the next one.
  bool has_trailer_ = false;
  std::uint64_t merged_span_bytes_ = 0;  // No span of several entries is larger.
  std::vector<MemberSpan> spans_;
};

// Returns no spans for checksums that are absent or invalid.
std::vector<MemberSpan> decode_member_spans(ByteView member_checksums, std::uint64_t archive_bytes);

}  // namespace obt
