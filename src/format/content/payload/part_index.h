// The index at the end of a payload, with which each part of the file is decoded and verified by itself.
// See docs/payload-format.md.
#pragma once

#include "base/core/interval_set.h"
#include "format/content/payload/block_format.h"
#include "format/manifest/hash_chain.h"
#include "format/manifest/manifest.h"

namespace obt {

inline constexpr std::size_t kStatesPerPart = 16;  // One for each SIMD lane.

// A part is the blocks that begin between two adjacent multiples of this size, which is a power of two. A
// file has at most 10,000 parts.
std::uint64_t compute_part_bytes(std::uint64_t file_bytes);

// The state of the file's SHA-256 at a multiple of 64 bytes.
struct FileState {
  std::uint64_t offset = 0;
  HashState state = kInitialHashState;

  OBT_FIELDS(offset, state)
};

// It begins where its predecessor ends. The first one begins at the last multiple of the part size within
// the verbatim prefix.
struct IndexedPart {
  std::uint64_t payload_end = 0;
  IntervalSet twin_ranges;        // At most one range of the payload. It contains the twins of all blocks.
  std::vector<FileState> states;  // Ascending, and not empty.
  Bytes tail;                     // The fewer than 64 bytes between the last state and the end of the part.

  std::uint64_t get_file_end() const { return states.back().offset + tail.size(); }
  Sha256Hasher restore_hasher() const;  // Has hashed the file up to the end of the part.
  OBT_FIELDS(payload_end, twin_ranges, states, tail)
};

struct PartIndex {
  std::vector<IndexedPart> parts;
  IntervalSet tar_members;  // A hint: the contents of the large files, if the file is a tar archive.

  OBT_FIELDS(parts, tar_members)
};

// The bytes that follow the payload's last block. `sha256` is that of the file.
Bytes encode_part_index(const PartIndex& index, const Sha256Digest& sha256);
// The last segments of the payload, which contain its index if it has one. Empty if it cannot have one.
Range locate_part_index(const Content& content);
// `bytes` are that range. Returns nullopt if they end with no index. Throws kInvalidArgument for an index
// that contradicts `content`.
std::optional<PartIndex> decode_part_index(ByteView bytes, const Content& content);

// Whether `bytes`, which start at begin.offset, lead through each state of `part` and end with its tail.
bool verify_part_states(const FileState& begin, ByteView bytes, const IndexedPart& part);

}  // namespace obt
