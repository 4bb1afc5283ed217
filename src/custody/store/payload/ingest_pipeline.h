// Stores the payload of a push, with its segment records and parity.
#pragma once

#include "custody/store/payload/inline_storage.h"
#include "custody/store/payload/payload_files.h"
#include "format/content/chunk_pipeline.h"

namespace obt {

class IngestPipeline final : public IngestWriter {
 public:
  // The destructor calls defer_removal, on its own thread, if it cannot remove the files.
  IngestPipeline(const PayloadDescriptor& descriptor, PayloadFiles files, bool use_threads,
                 std::function<void()> defer_removal);
  ~IngestPipeline() override;

  void set_space_requester(SpaceRequester requester) override { request_space_ = std::move(requester); }
  void append_bytes(ByteView bytes) override { chunks_->append_bytes(bytes); }
  void append_source(const ByteSource& source) override { chunks_->append_source(source); }
  Sha256Hasher copy_hasher() override { return chunks_->copy_hasher(); }
  void read_range(std::uint64_t offset, MutableByteView bytes) const override;
  void finish_writing() override;
  PayloadDescriptor get_descriptor() const override;
  Sha256Digest get_sha256() const override { return chunks_->get_digest(); }
  const SliceStates& get_slice_states() const override { return slice_states_; }

  struct Result {
    std::uint64_t file_number = 0;  // Of its synced files, or 0 for an inline payload.
    Blobs blobs;
  };
  // Requires finish_writing(). The files then outlive this object.
  Result take_result();

 private:
  void acquire_space(std::uint64_t size_bytes);
  void record_slice_states(const Fragment& chunk);
  void write_chunk(const Fragment& chunk);
  void write_parity(std::uint64_t stripe_index);
  void create_blobs(const Fragment& payload);

  const PayloadDescriptor descriptor_;
  const PayloadFiles files_;
  const std::function<void()> defer_removal_;
  SpaceRequester request_space_;
  SliceStates slice_states_;  // Used by the hashing step.
  // Used by the writing step.
  Blobs blobs_;
  std::vector<std::shared_ptr<File>> open_files_;
  std::optional<StripeParity> parity_;
  bool owns_files_ = false;

  std::optional<ChunkPipeline> chunks_;  // Absent only during destruction.
};

}  // namespace obt
