// Serves the object at a content's `origin` as an uncompressed payload, without copying it.
#pragma once

#include <mutex>

#include "archive/object_store/object_store.h"
#include "format/manifest/manifest.h"

namespace obt {

// The store has no hash chain for the object, so this computes the chain while the object is read.
class ObjectFragmentReader {
 public:
  using RangeSource = std::function<void(Range, const ByteSink&)>;

  ObjectFragmentReader(ObjectStore& store, const Content& content);
  // For a file in no store. One thread at a time calls read_range, mostly for consecutive ranges.
  ObjectFragmentReader(RangeSource read_range, std::string location, Content content)
      : read_range_(std::move(read_range)), location_(std::move(location)), content_(std::move(content)) {}

  // Blocks, and is thread-safe. Throws kNotFound or kMalformedData if the file was deleted or changed.
  Fragment read_fragment(const PayloadDescriptor& descriptor, Range range);
  const Content& get_content() const { return content_; }

 private:
  struct Block {
    Bytes bytes;
    std::vector<HashState> states;  // At each multiple of kMinimumSegmentBytes in it, and at its end.
  };

  const Block& get_block(std::uint64_t index);
  Block read_block(std::uint64_t index);

  const RangeSource read_range_;
  const std::string location_;
  const Content content_;
  std::mutex mutex_;
  std::vector<HashState> block_end_states_;
  std::map<std::uint64_t, Block> cached_blocks_;
};

}  // namespace obt
