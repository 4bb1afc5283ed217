// Collects a payload's PartIndex while its file is encoded, in memory that is bounded for any file size.
#pragma once

#include "format/content/containers/tar_header.h"
#include "format/content/payload/part_index.h"

namespace obt {

// Computes a file's SHA-256 block by block.
class BlockHasher {
 public:
  // `hasher` has hashed the file up to `offset`, which is a multiple of 64.
  BlockHasher(const Sha256Hasher& hasher, std::uint64_t offset);

  // Returns the states and the tail of the block, as if it were a part.
  IndexedPart hash_block(ByteView bytes);
  Sha256Digest get_digest() const { return hasher_.get_digest(); }

 private:
  Sha256Hasher hasher_;
  std::uint64_t offset_;
  FileState last_state_;
  Bytes tail_;  // The bytes after last_state_.
};

class PartIndexBuilder {
 public:
  // Takes the whole file in order, including its verbatim prefix.
  void scan_file_bytes(ByteView bytes);
  // Takes the payload's blocks in order. `block` is the result of hash_block().
  void add_block(const BlockHeader& header, Range payload_range, IndexedPart block);
  // Returns the bytes that end the payload. A file of one part needs none.
  Bytes finish_index(const Sha256Digest& sha256);

 private:
  void append_part(std::uint64_t file_offset, IndexedPart part);

  std::uint64_t part_bytes_ = compute_part_bytes(0);
  std::map<std::uint64_t, IndexedPart> parts_;  // By the file offset of the first block.
  std::uint64_t scanned_bytes_ = 0;
  TarHeaderWalker walker_;
  Bytes tar_header_;
  std::vector<Range> tar_members_;
};

}  // namespace obt
