#include "archive/object_store/s3/multipart_upload.h"

#include <pugixml.hpp>
#include <sstream>

#include "archive/object_store/record_format.h"
#include "archive/object_store/s3/equal_part_assembler.h"
#include "format/content/payload/part_index.h"

namespace obt {
namespace {

constexpr std::size_t kMinimumCompletedPartsPerSecond = 10;
// Equal parts cannot grow with an object of unknown size. With this size, it can reach 1.3 TB.
constexpr std::uint64_t kUnknownSizePartBytes = 128 * kMebibyte;

std::string format_completion_body(const UploadReceipt& receipt) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("CompleteMultipartUpload");
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  for (const auto& [part_number, part] : receipt.parts) {
    pugi::xml_node element = root.append_child("Part");
    if (!part.checksum.empty()) element.append_child("ChecksumCRC32C").text() = part.checksum.c_str();
    element.append_child("ETag").text() = part.etag.c_str();
    element.append_child("PartNumber").text() = part_number;
  }
  std::ostringstream body;
  document.save(body, "", pugi::format_raw);
  return body.str();
}

// S3 may take minutes to complete a large upload, and meanwhile sends only an occasional space.
std::chrono::seconds compute_completion_timeout(const UploadReceipt& receipt) {
  return kDefaultS3StallTimeout +
         std::chrono::seconds(receipt.parts.size() / kMinimumCompletedPartsPerSecond);
}

class MultipartWriter final : public ObjectWriter {
 public:
  MultipartWriter(ObjectStore& store, S3Client& client, StagedObject object, MultipartUpload upload,
                  std::function<bool()> needs_equal_parts)
      : store_(store),
        client_(client),
        object_(std::move(object)),
        needs_equal_parts_(std::move(needs_equal_parts)),
        receipt_{std::move(upload)} {}

  bool link_file(FileSystem& /*file_system*/, const Path& /*path*/) override { return false; }

  void set_final_size(std::uint64_t size_bytes) override {
    const std::uint64_t part_bytes = compute_part_bytes(size_bytes);
    select_part_size(/*has_several_parts=*/size_bytes > part_bytes, part_bytes);
  }

  bool needs_ordered_parts() const override { return assembler_.has_value(); }

  void write_part(std::size_t part_index, std::uint64_t offset, ByteView bytes) override {
    select_part_size(/*has_several_parts=*/offset > 0 || bytes.size() >= kMinimumPartBytes,
                     kUnknownSizePartBytes);
    assembler_ ? assembler_->write_range(offset, bytes) : send_part(part_index, bytes);
  }

  Bytes save_state() override {
    const std::scoped_lock lock(mutex_);
    return encode_value(receipt_);
  }

  bool resume_staging(const std::string& staging_name, ByteView state) override {
    // The earlier process has lost the bytes of its incomplete parts.
    if (assembler_ || !store_.read_record(format_staging_key(staging_name))) return false;
    abort_upload(client_, receipt_.upload);
    receipt_ = decode_value<UploadReceipt>(state);
    store_.replace_record(format_staging_key(object_.staging_name), encode_record(receipt_.upload));
    store_.remove_record(format_staging_key(staging_name));
    return true;
  }

  StagedObject finish_object() override {
    if (assembler_) assembler_->flush_last_part();
    if (receipt_.parts.empty()) send_part(0, {});  // An upload needs a part.
    object_.receipt = encode_value(receipt_);
    return object_;
  }

 private:
  // Only its first successful call has an effect.
  void select_part_size(bool has_several_parts, std::uint64_t equal_part_bytes) {
    const std::scoped_lock lock(mutex_);
    if (is_part_size_selected_) return;
    if (has_several_parts && needs_equal_parts_())
      assembler_.emplace(equal_part_bytes, std::bind_front(&MultipartWriter::send_part, this));
    is_part_size_selected_ = true;
  }

  void send_part(std::size_t part_index, ByteView bytes) {
    UploadedPart part = upload_part(client_, receipt_.upload, part_index + 1, bytes);
    const std::scoped_lock lock(mutex_);
    receipt_.parts[part_index + 1] = std::move(part);
  }

  ObjectStore& store_;
  S3Client& client_;
  StagedObject object_;
  const std::function<bool()> needs_equal_parts_;
  std::mutex mutex_;
  UploadReceipt receipt_;
  bool is_part_size_selected_ = false;
  std::optional<EqualPartAssembler> assembler_;
};

}  // namespace

std::string format_staging_key(const std::string& staging_name) {
  return fmt::format("{}/{}", kStagingKey, staging_name);
}

S3Request create_part_request(const MultipartUpload& upload, std::size_t part_number) {
  return {"PUT", upload.key, {{"partNumber", std::to_string(part_number)}, {"uploadId", upload.upload_id}}};
}

void abort_upload(S3Client& client, const MultipartUpload& upload) {
  const S3Response response = client.send_request({"DELETE", upload.key, {{"uploadId", upload.upload_id}}});
  if (!response.is_missing()) response.check_success();
}

UploadedPart upload_part(S3Client& client, const MultipartUpload& upload, std::size_t part_number,
                         ByteView bytes) {
  const std::string checksum = format_s3_checksum(bytes);
  S3Request request = create_part_request(upload, part_number);
  request.headers = {{kChecksumHeader, checksum}};
  request.body = bytes;
  S3Response response = client.send_request(request);
  response.check_success();
  return {response.headers["etag"], checksum};
}

// A conflict may be with another gateway's completion of this upload, which an abort would undo. So it is
// final only after the time that a completion may take.
S3Response complete_upload(S3Client& client, const UploadReceipt& receipt) {
  const std::string body = format_completion_body(receipt);
  const S3Request request{.method = "POST",
                          .key = receipt.upload.key,
                          .query = {{"uploadId", receipt.upload.upload_id}},
                          .headers = {{"content-type", "application/xml"}, {"if-none-match", "*"}},
                          .body = as_bytes(body),
                          .stall_timeout = compute_completion_timeout(receipt)};
  const auto deadline = std::chrono::steady_clock::now() + request.stall_timeout;
  while (true) {
    S3Response response = client.send_request(request);  // It waits between its attempts.
    if (response.error_code != kConflictCode || std::chrono::steady_clock::now() > deadline) return response;
  }
}

std::unique_ptr<ObjectWriter> create_multipart_writer(ObjectStore& store, S3Client& client,
                                                      StagedObject object, MultipartUpload upload,
                                                      std::function<bool()> needs_equal_parts) {
  return std::make_unique<MultipartWriter>(store, client, std::move(object), std::move(upload),
                                           std::move(needs_equal_parts));
}

}  // namespace obt
