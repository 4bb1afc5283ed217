// Serves a visible push as the payload of a pull, from its place below objects/.
#pragma once

#include <mutex>

#include "archive/published_files.h"

namespace obt {

std::optional<Content> find_published_push(const PublishedFiles& files, const RestorePath& path);  // Blocks.

// The store has no hash chain for a published file, so this computes it while the file is read.
class PublishedPushReader {
 public:
  PublishedPushReader(ObjectStore& store, Content content) : store_(store), content_(std::move(content)) {}

  // Blocks, and is thread-safe. Throws kNotFound or kMalformedData if the file was deleted or changed.
  Fragment read_fragment(const PayloadDescriptor& descriptor, Range range);
  const Content& get_content() const { return content_; }

 private:
  struct Block {
    Bytes bytes;
    std::vector<ChainState> states;  // At each multiple of kMinimumSegmentBytes in it, and at its end.
  };

  const Block& get_block(std::uint64_t index);
  Block read_block(std::uint64_t index);

  ObjectStore& store_;
  const Content content_;
  std::mutex mutex_;
  std::vector<ChainState> block_end_states_;
  std::map<std::uint64_t, Block> cached_blocks_;
};

}  // namespace obt
