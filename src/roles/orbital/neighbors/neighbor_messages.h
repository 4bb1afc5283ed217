// What orbital nodes tell one another about the content of pulls. docs/crosslinks.md describes its use.
#pragma once

#include "format/manifest/manifest.h"
#include "transport/link/pass_sharing.h"

namespace obt {

// Two nodes exchange a payload that both of their pulls have, and otherwise the file itself.
enum class Encoding { kPayload, kFile, kMaximum = kFile };

inline constexpr std::uint32_t kFileSegmentBytes = kMinimumSegmentBytes;
inline constexpr std::uint64_t kMaximumReadBytes = kMebibyte;
inline constexpr std::uint64_t kMaximumReadWindowBytes = 96 * kMebibyte;  // Between two nodes.

// A file that a node pulls, or that it holds and a neighbor pulls.
struct ContentState {
  Sha256Digest sha256{};
  bool is_pulled = false;
  bool is_due = false;         // The pull has its storage, so it takes what neighbors have.
  std::optional<PassBid> bid;  // The node fetches from the ground what no neighbor has.
  PayloadTag payload_tag = 0;
  std::uint64_t payload_bytes = 0;
  IntervalSet payload_ranges;
  IntervalSet file_ranges;  // They may exceed the file.

  const IntervalSet& get_ranges(Encoding encoding) const {
    return encoding == Encoding::kFile ? file_ranges : payload_ranges;
  }
  bool operator==(const ContentState&) const = default;
  OBT_FIELDS(sha256, is_pulled, is_due, bid, payload_tag, payload_bytes, payload_ranges, file_ranges)
};

struct Announcement {
  std::vector<ContentState> contents;
  // These two are set only while a neighbor pulls one of the contents.
  std::uint64_t uplink_bytes = 0;  // A total, which shows that the node's bids make progress.
  bool is_stalled = false;         // They make none.

  bool operator==(const Announcement&) const = default;
  OBT_FIELDS(contents, uplink_bytes, is_stalled)
};

struct RangeRead {
  std::uint64_t number = 0;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;

  Range get_range() const { return {offset, offset + size_bytes}; }
  OBT_FIELDS(number, offset, size_bytes)
};

struct ReadRequest {
  Manifest ticket;  // A gateway's signed reply to the sender's pull. It names the file.
  Encoding encoding = Encoding::kPayload;
  PayloadTag payload_tag = 0;
  std::vector<RangeRead> reads;

  OBT_FIELDS(ticket, encoding, payload_tag, reads)
};

enum class ReadOutcome { kData, kRefused, kFileChanged, kMaximum = kFileChanged };

// With kData, the message's data is the range.
struct ReadReply {
  std::uint64_t number = 0;
  ReadOutcome outcome = ReadOutcome::kData;
  HashState begin_state{};
  HashState end_state{};
  std::vector<HashState> inner_states;
  std::vector<std::uint32_t> checksums;  // Of an encrypted payload.

  OBT_FIELDS(number, outcome, begin_state, end_state, inner_states, checksums)
};

struct NeighborMessage {
  std::variant<ReadRequest, ReadReply> header;
  Buffer data;
};

// The file as a payload of its own.
inline Content describe_plain_file(const Content& content) {
  return {.size_bytes = content.size_bytes,
          .sha256 = content.sha256,
          .is_directory = content.is_directory,
          .payload_bytes = content.size_bytes,
          .payload_sha256 = content.sha256,
          .segment_bytes = kFileSegmentBytes};
}

// The custody store has the plain copy of a pull's file under another id, which the ledger does not know. So
// a restart discards it.
inline PayloadDescriptor describe_copy(const Manifest& pull) {
  return {{pull.id.creation_ms, ~pull.id.nonce},
          pull.orbital_node,
          Direction::kPull,
          pull.content->size_bytes,
          kFileSegmentBytes};
}

}  // namespace obt
