// Stores a submitted file. Receiving, hashing and writing overlap, each on its own thread.
#pragma once

#include <deque>
#include <future>
#include <map>
#include <mutex>

#include "custody/store/payload/inline_storage.h"
#include "custody/store/payload/payload_files.h"
#include "format/manifest/hash_chain.h"

namespace obt {

class IngestPipeline final : public IngestWriter {
 public:
  // The destructor calls defer_removal, on its own thread, if it cannot remove the files.
  IngestPipeline(const PayloadDescriptor& descriptor, PayloadFiles files, bool use_threads,
                 std::function<void()> defer_removal);
  ~IngestPipeline() override;

  void set_space_requester(SpaceRequester requester) override { request_space_ = std::move(requester); }
  void append_bytes(ByteView bytes) override;
  void append_source(const ByteSource& source) override;
  Sha256Hasher copy_hasher() override;
  void read_range(std::uint64_t offset, MutableByteView bytes) const override;
  void finish_writing() override;
  PayloadDescriptor get_descriptor() const override;
  Sha256Digest get_sha256() const override { return chain_.get_digest(); }

  struct Result {
    std::uint64_t file_number = 0;  // Of its synced files, or 0 for an inline payload.
    Blobs blobs;
  };
  // Requires finish_writing(). The files then outlive this object.
  Result take_result();

 private:
  struct Workers;

  void acquire_space(std::uint64_t size_bytes);
  Fragment take_chunk();
  Buffer acquire_buffer(std::uint64_t offset);
  void submit_chunk();
  void wait_for_chunks(std::size_t maximum_pending_count);
  void hash_chunk(Fragment& chunk, bool is_last);
  void write_chunk(const Fragment& chunk);
  void write_parity(std::uint64_t stripe_index);
  void create_blobs(const Fragment& payload);

  const PayloadDescriptor descriptor_;
  const PayloadFiles files_;
  const bool use_threads_;
  const std::function<void()> defer_removal_;

  mutable std::mutex unwritten_mutex_;
  std::map<std::uint64_t, Buffer> unwritten_buffers_;  // By offset: the chunks that the data file lacks.

  // Used by the caller's thread.
  SpaceRequester request_space_;
  Buffer ring_;    // The buffers of successive chunks.
  Buffer buffer_;  // Of the chunk that is being filled.
  std::size_t buffered_bytes_ = 0;
  std::uint64_t chunk_offset_ = 0;
  std::deque<std::future<void>> pending_chunks_;
  Blobs blobs_;
  // Used by the hashing stage.
  HashChainBuilder chain_;
  // Used by the writing stage.
  std::vector<std::shared_ptr<File>> open_files_;
  std::optional<StripeParity> parity_;
  bool owns_files_ = false;

  std::unique_ptr<Workers> workers_;  // Started once the payload exceeds one chunk.
};

}  // namespace obt
