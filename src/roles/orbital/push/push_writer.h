// Encodes one submitted file into its payload. It blocks, so a thread other than the loop's runs it.
#pragma once

#include <mutex>

#include "custody/store/custody_store.h"
#include "format/manifest/manifest.h"
#include "roles/orbital/bases/base_copy.h"

namespace obt {

// An upload reserves storage as if it shrank by at most this, so a far too large one is refused early.
inline constexpr std::uint64_t kMaximumAssumedRatio = 256;

struct EncodingPlan {
  int thread_count = 0;
  std::shared_ptr<BaseCopy> base;  // Either may be null.
  std::shared_ptr<BaseCopy> copy;
  std::string file_name;
};

class PushWriter {
 public:
  // Raises the push's reservation to payload_bytes, and obtains get_required_disk_bytes(). Returns false if
  // the push is refused.
  using StorageRequester = std::function<bool(std::uint64_t payload_bytes)>;

  // Without a plan, the payload is the file. is_reserved: storage for the whole file is reserved already.
  PushWriter(std::shared_ptr<IngestWriter> payload, Content content, std::optional<EncodingPlan> plan,
             bool is_reserved)
      : payload_(std::move(payload)),
        content_(std::move(content)),
        plan_(std::move(plan)),
        is_reserved_(is_reserved) {}

  // Reads `source` to its end, unless request_storage refuses or the disk is full. request_storage may be
  // empty if the submission had a size, and neither is_compressible nor may_compress.
  void write_file(const ByteSource& source, const StorageRequester& request_storage = {},
                  std::function<void()> close_source = {});
  // Any thread may call it. It ends a running write_file() through close_source, which makes `source` throw.
  void interrupt_writing();
  // Valid during a call of request_storage.
  std::uint64_t get_required_disk_bytes() const { return required_disk_bytes_; }
  std::uint64_t get_file_bytes() const { return file_bytes_; }  // Read so far.
  // The payload's size if a file of size_bytes shrinks like the part that has been read.
  std::uint64_t project_payload_bytes(std::uint64_t size_bytes) const;

  // Valid after write_file(), on any thread.
  // Unless it is empty, committing the push refuses it for this cause.
  const std::string& get_storage_error() const { return storage_error_; }
  const Content& get_content() const { return content_; }
  const std::shared_ptr<IngestWriter>& get_payload() const { return payload_; }
  const std::string& get_notice() const { return file_.notice; }
  std::uint64_t get_saved_bytes() const { return file_.saved_bytes; }
  std::vector<IndexedBlock> take_index() { return std::move(file_.index); }

 private:
  struct Refusal : std::exception {};

  bool set_source_closer(std::function<void()> close_source);  // Returns whether it was interrupted.
  EncodedFile copy_file(const ByteSource& source);
  EncodedFile encode_file(const ByteSource& source);
  void reserve_storage(std::size_t file_bytes, std::size_t payload_bytes);
  void request_disk_space(std::uint64_t size_bytes);

  const std::shared_ptr<IngestWriter> payload_;
  Content content_;
  const std::optional<EncodingPlan> plan_;
  const bool is_reserved_;
  StorageRequester request_storage_;
  std::uint64_t payload_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t file_bytes_since_request_ = 0;
  std::uint64_t required_disk_bytes_ = 0;
  std::string storage_error_;
  EncodedFile file_;
  std::mutex interruption_mutex_;  // Guards the remaining members.
  std::function<void()> close_source_;
  bool is_interrupted_ = false;
};

}  // namespace obt
