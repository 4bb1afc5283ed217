// Divides the staging of a payload into jobs that never wait for each other, while the payload still arrives.
// One job reads, decodes, verifies and writes one part, so only running jobs take memory.
//
// The payload's hash chain verifies the parts of its verbatim prefix, and its index the others. Without the
// index, block headers are scanned and parts are hashed in file order.
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/publication/hash_chain_verifier.h"
#include "format/content/payload/part_index.h"
#include "format/content/payload/payload_decoder.h"

namespace obt {

// The parts that are written and verified.
struct VerifiedParts {
  IntervalSet decoded_ranges;  // Of the file.
  std::vector<VerifiedRange> verbatim_parts;

  std::uint64_t count_bytes() const;
  OBT_FIELDS(decoded_ranges, verbatim_parts)
};

// Call it on the loop's thread only. It must outlive its jobs. They throw kInvalidArgument for a payload that
// does not yield the file, which may also mean that its hash chain is broken.
class PartPipeline {
 public:
  struct Step {
    BlockingJob job;
    std::function<void()> completion;  // Call it on the loop's thread, unless the job threw.
    std::uint64_t memory_bytes = 0;
  };
  struct Options {
    std::function<std::shared_ptr<PayloadReader>()> open_reader;
    RangeReader read_base;
    // Optional and thread-safe. Gets the bytes of the file that were decoded from the base.
    std::function<void(std::uint64_t offset, ByteView bytes)> cache_range;
    bool is_store_remote = false;
    // The memory of the parts that await hashing, in all pipelines.
    std::shared_ptr<std::uint64_t> total_unhashed_bytes;
  };

  // Neither the file nor the payload is empty. Skips verified_parts, which are from an earlier process.
  PartPipeline(const Content& content, PartWriter& writer, Options options, VerifiedParts verified_parts);
  ~PartPipeline() { *options_.total_unhashed_bytes -= unhashed_range_.size(); }

  // Returns nullopt if no job can start with these ranges of the payload.
  std::optional<Step> take_step(const IntervalSet& readable_ranges);
  IntervalSet get_corrupt_ranges() const { return verifier_.get_corrupt_ranges(); }
  const VerifiedParts& get_verified_parts() const { return verified_parts_; }
  std::uint64_t get_written_bytes() const { return written_bytes_; }
  bool has_started_all_parts() const {
    return waiting_parts_.empty() && (index_ || open_part_.file_range.end == content_.size_bytes);
  }
  // Call it after the last step. Throws unless the result is the manifest's file.
  void check_result() const;

 private:
  struct Part {
    Range file_range;
    Range payload_range;
    IntervalSet twin_ranges;
    const IndexedPart* entry = nullptr;
  };
  struct DecodedPart {
    Buffer bytes;               // With an index entry, they start at the preceding multiple of 64.
    HashState payload_state{};  // Where the part begins, if that is within the verbatim prefix.
  };

  std::optional<Step> take_hashing_step();
  std::optional<Step> take_index_step(const IntervalSet& readable_ranges);
  std::optional<Step> take_part_step(const IntervalSet& readable_ranges);
  std::optional<Step> take_scanning_step(const IntervalSet& readable_ranges);
  Step create_verbatim_step(Range range);
  Step create_decoding_step(const Part& part);
  void add_indexed_parts();
  bool is_hashed_prefix_verified() const;
  void record_hashed_prefix();

  // These run on worker threads.
  Fragment read_payload(PayloadReader& reader, Range range, bool verifies_hash_chain);
  std::vector<Part> scan_parts(PayloadReader& reader, Part open_part, std::uint64_t readable_end);
  DecodedPart decode_part(const std::shared_ptr<PayloadReader>& reader, const Part& part);
  void verify_part(const Part& part, const DecodedPart& decoded) const;

  const Content& content_;
  PartWriter& writer_;
  const Options options_;
  const std::uint64_t part_bytes_;
  const std::uint64_t verbatim_bytes_;
  const std::uint64_t decoded_begin_;  // Of the first part that has blocks, in both the file and the payload.
  HashChainVerifier verifier_{content_};
  VerifiedParts verified_parts_;
  std::uint64_t written_bytes_;
  std::map<std::uint64_t, Part> waiting_parts_;  // By payload offset.

  Range unread_index_range_;
  bool is_reading_index_ = false;
  std::optional<PartIndex> index_;

  Part open_part_;  // The blocks that the scan has found after the last whole part.
  bool is_scanning_ = false;
  Range unhashed_range_;  // The parts that have started without the index and are not hashed.
  std::map<std::uint64_t, DecodedPart> unhashed_parts_;  // By file offset.
  bool is_hashing_ = false;
  Sha256Hasher hasher_;
};

// Reads any range of a payload, with checksums but without its hash chain. Corruption throws kUnavailable.
RangeReader create_payload_range_reader(std::shared_ptr<PayloadReader> reader, std::uint64_t payload_bytes);

}  // namespace obt
