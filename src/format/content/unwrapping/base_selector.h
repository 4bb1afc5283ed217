// Finds the blocks of an earlier version of a file that have the text of each new block. It reads that base
// twice, in order, so the text must have kept roughly its order.
#pragma once

#include <unordered_map>

#include "format/content/unwrapping/text_delta.h"

namespace obt {

class BaseSelector {
 public:
  // Each call of open_base returns the base from its start.
  explicit BaseSelector(const std::function<ByteSource()>& open_base,
                        std::size_t block_text_bytes = kUnwrappedTextBytes);

  double estimate_shared_fraction(ByteSource file) const;  // Of the file's text.
  BaseBlocks select_blocks(const ScannedBlock& block);     // Takes the file's blocks in order.

 private:
  const std::size_t block_text_bytes_;
  std::unordered_map<std::uint64_t, std::size_t> block_indices_;  // By the hash of a sample of the text.
  StreamScanner scanner_;
  std::size_t next_index_ = 0;                                             // Of scanner_.
  std::map<std::size_t, std::shared_ptr<const BaseBlock>> recent_blocks_;  // By index.
};

}  // namespace obt
