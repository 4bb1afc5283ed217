// Divides the decoding of a payload into jobs that never wait for each other, while the payload still
// arrives. Reading and hashing go in order; decoding and writing run in parallel.
#pragma once

#include <deque>

#include "content/payload/payload_decoder.h"
#include "manifest/hash_chain.h"
#include "object_store/object_store.h"
#include "publication/chain_verifier.h"

namespace obt {

// Call it on the loop's thread only. It must outlive its jobs.
class DecodingPipeline {
 public:
  struct Step {
    BlockingJob job;
    std::function<void()> completion;  // Call it on the loop's thread, unless the job threw.
  };
  using ReaderFactory = std::function<std::shared_ptr<PayloadReader>()>;

  DecodingPipeline(const Content& content, ChainVerifier& verifier, ObjectWriter& writer,
                   ReaderFactory open_reader, RangeReader read_base);

  // readable_bytes is the size of the payload's durable prefix. Returns nullopt if no job can start now.
  std::optional<Step> take_step(std::uint64_t readable_bytes);
  bool has_read_payload() const { return read_bytes_ == content_.payload_bytes; }
  // Call it after the last step. Throws kInvalidArgument if the result is not the manifest's file.
  void check_result() const;

 private:
  std::optional<Step> take_hashing_step();
  std::optional<Step> take_writing_step();
  std::optional<Step> take_decoding_step();
  std::optional<Step> take_reading_step(std::uint64_t readable_bytes);
  std::optional<Step> take_unpacking_step();
  std::vector<Buffer> slice_output(Range range) const;
  void release_output();

  const Content& content_;
  ChainVerifier& verifier_;
  ObjectWriter& writer_;
  const ReaderFactory open_reader_;
  const RangeReader read_base_;
  const std::uint64_t part_bytes_;

  std::uint64_t read_bytes_ = 0;  // Of the payload. All other sizes and offsets are of the file.
  bool is_reading_ = false;
  BlockSplitter splitter_;
  std::deque<EncodedBlock> blocks_;

  std::uint64_t decoding_offset_ = 0;  // Of the first of blocks_.
  std::uint64_t decoded_bytes_ = 0;
  std::map<std::uint64_t, Buffer> output_;  // By offset, until both a hashing and a writing job have it.

  std::uint64_t hashed_bytes_ = 0;
  bool is_hashing_ = false;
  Sha256Hasher hasher_;

  std::uint64_t writing_offset_ = 0;
  IntervalSet written_ranges_;

  std::uint64_t unpacked_bytes_ = 0;
  bool is_unpacking_ = false;
};

// Reads any range of a payload, with checksums but without its hash chain. Corruption throws kUnavailable.
RangeReader create_payload_range_reader(std::shared_ptr<PayloadReader> reader, std::uint64_t payload_bytes);

}  // namespace obt
