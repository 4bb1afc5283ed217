// An object is staged as a multipart upload to its final key, and exposed by completing that upload. The
// record staging/STAGING_NAME names the upload, because ListMultipartUploads does not say which gateway owns
// an upload, and MinIO answers it only for an exact key.
#include "archive/object_store/s3/s3_store.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <future>
#include <ranges>
#include <set>

#include "archive/object_store/record_format.h"
#include "archive/object_store/s3/multipart_upload.h"
#include "archive/object_store/s3/s3_document.h"
#include "archive/object_store/s3/s3_records.h"
#include "base/core/rounding.h"
#include "base/platform/worker_pool.h"

namespace obt {
namespace {

constexpr const char* kSha256Header = "x-amz-meta-sha256";
const HeaderMap kPartChecksumHeaders{{"x-amz-checksum-algorithm", "CRC32C"}};
constexpr std::size_t kMaximumConcurrentJobs = 64;  // For each call of run_jobs().
constexpr int kMaximumJobThreads = 256;  // For all calls together. A new gateway reads every log at once.
constexpr std::size_t kKeysPerListing = 1000;
constexpr std::size_t kMinimumListedKeyCount =
    64;  // For fewer keys, HEAD requests are faster than a listing.
constexpr std::size_t kMaximumPrefetchedChunks = 8;
constexpr std::uint64_t kMaximumObjectBytes = INT64_MAX;
constexpr std::size_t kMaximumConcurrentCopies = 128;
constexpr std::uint64_t kMaximumCopiedPartBytes = 512 * kMebibyte;
constexpr int kMaximumCopyAttemptCount = 3;
constexpr Duration kStuckUploadTimeout = 10s;
constexpr long kPartialContent = 206;
constexpr long kRangeNotSatisfiable = 416;
constexpr std::uint64_t kSmallestServicePartBytes = 5 * kMebibyte;

enum class Comparison { kAbsent, kEqual, kDifferent };

bool are_parts_rejected(const S3Response& response) {
  return response.error_code == "InvalidPart" || response.error_code == "InvalidPartOrder" ||
         response.error_code == "EntityTooSmall";
}

// Whether the upload has to be started again.
bool is_completion_rejected(const S3Response& response) {
  return response.status == kPreconditionFailed || response.is_denied() || are_parts_rejected(response) ||
         response.error_code == "PreconditionFailed" || response.error_code == "NoSuchUpload" ||
         response.error_code == kConflictCode;
}

// The keys of one group differ only in their last two components.
std::vector<std::set<std::string>> group_adjacent_keys(const std::set<std::string>& keys) {
  std::vector<std::set<std::string>> groups;
  std::string prefix;
  for (const std::string& key : keys) {
    if (groups.empty() || groups.back().size() == kKeysPerListing || !key.starts_with(prefix)) {
      groups.emplace_back();
      prefix = Path(key).parent_path().parent_path().native() + "/";
    }
    groups.back().insert(key);
  }
  return groups;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(const ArchiveConfig& config, const std::string& owner_name, RandomSource& random)
      : ObjectStore(owner_name, random), client_(config) {}

  bool create_record(const std::string& key, ByteView bytes) override {
    return records_.create_record(key, bytes);
  }
  void replace_record(const std::string& key, ByteView bytes) override {
    records_.replace_record(key, bytes);
  }
  std::optional<Bytes> read_record(const std::string& key) override { return records_.read_record(key); }
  void sync_records(const std::string& /*key*/) override {}  // S3 shows an object only once it is durable.
  void remove_record(const std::string& key) override { records_.remove_record(key); }
  std::vector<std::string> list_children(const std::string& key) override {
    return records_.list_names(key, {});
  }
  std::vector<std::string> list_prefixed_children(const std::string& key,
                                                  const std::string& name_prefix) override {
    return records_.list_names(key, {.name_prefix = name_prefix});
  }
  std::vector<std::string> list_later_children(const std::string& key,
                                               const std::string& start_name) override {
    return records_.list_names(key, {.start_name = start_name});
  }
  std::vector<std::string> list_descendants(const std::string& key, int depth) override {
    std::vector<std::string> keys = records_.list_names(key, {.depth = depth});
    for (std::string& name : keys) name.insert(0, key + '/');
    return keys;
  }

  void check_key_is_usable(const ObjectDescriptor& descriptor) override {
    report_part_rejection(descriptor.key);
    check_completion_is_allowed(descriptor.key);
    if (was_occupied(descriptor.key) && compare_object(descriptor) == Comparison::kDifferent) {
      throw Error(ErrorCode::kAlreadyExists, "{} exists with other content", format_location(descriptor.key));
    }
  }

  std::unique_ptr<ObjectWriter> begin_object(const std::string& staging_name,
                                             const ObjectDescriptor& descriptor) override {
    return create_multipart_writer(*this, client_, {descriptor, staging_name},
                                   begin_upload(staging_name, descriptor, kPartChecksumHeaders),
                                   std::bind_front(&S3Store::needs_equal_parts, this));
  }

  // The upload has no checksum algorithm, because MinIO then rejects UploadPartCopy.
  StagedObject stage_copy(const std::string& staging_name, const ObjectDescriptor& descriptor,
                          const StagedObject& source, std::uint64_t size_bytes) override {
    UploadReceipt receipt{begin_upload(staging_name, descriptor, {})};
    const std::uint64_t part_bytes = std::clamp(divide_rounding_up(size_bytes, 4 * kMaximumConcurrentCopies),
                                                kMinimumPartBytes, kMaximumCopiedPartBytes);
    const std::size_t part_count = divide_rounding_up(size_bytes, part_bytes);
    for (std::size_t number = 1; number <= part_count; ++number) receipt.parts.try_emplace(number);
    std::atomic<bool> is_copy_refused = false;
    job_pool_.run_jobs(part_count, kMaximumConcurrentCopies, [&](std::size_t index) {
      if (is_copy_refused) return;
      S3Request request = create_part_request(receipt.upload, index + 1);
      request.headers = {{kCopySourceHeader, client_.format_object_path(source.descriptor.key)}};
      if (part_count > 1) {  // Amazon S3 accepts a range only for a source above 5 MB.
        request.headers["x-amz-copy-source-range"] = fmt::format(
            "bytes={}-{}", index * part_bytes, std::min((index + 1) * part_bytes, size_bytes) - 1);
      }
      S3Response response = client_.send_request(request);
      // The client does not repeat a request that has failed slowly, but a failure here discards every part.
      for (int attempt = 1; attempt < kMaximumCopyAttemptCount && response.is_transient(); ++attempt)
        response = client_.send_request(request);
      if (response.is_denied() || response.status == kNotImplemented) return is_copy_refused.store(true);
      receipt.parts.at(index + 1).etag =
          parse_result(response, "CopyPartResult").document_element().child_value("ETag");
    });
    if (!is_copy_refused) return {descriptor, staging_name, encode_value(receipt)};
    discard_staging(staging_name);  // A policy forbids copies, or the server lacks UploadPartCopy.
    return ObjectStore::stage_copy(staging_name, descriptor, source, size_bytes);
  }

  // No origin needs another verification: the server checks each part against the receipt, and parts cannot
  // change.
  bool expose_object(const StagedObject& object, StagingOrigin origin) override {
    const auto receipt = decode_value<UploadReceipt>(object.receipt);
    const S3Response response = complete_upload(client_, receipt);
    if (is_upload_stuck(object.descriptor, response)) return give_up_upload(object, receipt, response);
    if (!is_completion_rejected(response)) {
      parse_result(response, "CompleteMultipartUploadResult");
      const std::scoped_lock lock(mutex_);
      completion_failure_times_.erase(object.descriptor.key);
      if (origin == StagingOrigin::kThisProcess) completed_staging_names_.insert(object.staging_name);
      return true;
    }
    abort_upload(client_, receipt.upload);
    {
      const std::scoped_lock lock(mutex_);
      if (response.is_denied()) denied_receipts_[object.descriptor.key] = receipt;
      if (are_parts_rejected(response)) part_rejections_[object.descriptor.key] = response;
    }
    return compare_object(object.descriptor) == Comparison::kEqual;
  }

  void discard_staging(const std::string& staging_name) override {
    const std::string key = format_staging_key(staging_name);
    if (!take_completed_name(staging_name)) {
      const std::optional<MultipartUpload> upload = load_record<MultipartUpload>(*this, key);
      if (!upload) return;
      abort_upload(client_, *upload);
    }
    remove_record(key);
  }

  void read_object(const ObjectDescriptor& descriptor, const ByteSink& sink) override {
    read_object_range(descriptor, {0, kMaximumObjectBytes}, sink);
  }

  // The number of concurrent requests grows with each chunk, because the object's size is unknown.
  void read_object_range(const ObjectDescriptor& descriptor, Range range, const ByteSink& sink) override {
    std::deque<std::future<std::string>> chunks;
    for (std::size_t depth = 1; !range.empty() || !chunks.empty(); ++depth) {
      while (!range.empty() && chunks.size() < std::min(depth, kMaximumPrefetchedChunks)) {
        const Range part{range.begin, std::min(range.end, range.begin + kMinimumPartBytes)};
        range.begin = part.end;
        chunks.push_back(
            std::async(depth == 1 ? std::launch::deferred : std::launch::async | std::launch::deferred,
                       &S3Store::download_range, this, descriptor.key, part));
      }
      const std::string chunk = chunks.front().get();
      chunks.pop_front();
      if (!chunk.empty()) sink(as_bytes(chunk));
      if (chunk.size() < kMinimumPartBytes) return;
    }
  }

  void read_range(const std::string& key, std::uint64_t offset, MutableByteView bytes) override {
    const std::string chunk = download_range(key, {offset, offset + bytes.size()});
    if (chunk.size() < bytes.size()) {
      records_.confirm_object_size(key, offset + chunk.size(), /*is_upper_bound=*/true);
      throw Error(ErrorCode::kMalformedData, "{} ends before offset {}", format_location(key),
                  offset + bytes.size());
    }
    std::copy_n(as_bytes(chunk).data(), bytes.size(), bytes.data());
  }

  // An object is only replaced as a whole, and its metadata with it.
  ObjectFingerprint read_fingerprint(const ObjectDescriptor& descriptor) override {
    S3Response response = client_.read_metadata(descriptor.key);
    response.check_success();
    return {compute_fingerprint_value(as_bytes(response.headers["etag"])),
            response.headers[kSha256Header] == format_hex(descriptor.sha256)};
  }

  void remove_object(const std::string& key) override { remove_record(key); }

  std::set<std::string> find_absent_objects(const std::set<std::string>& keys) override {
    std::vector<std::set<std::string>> groups = group_adjacent_keys(keys);
    std::vector<BlockingJob> jobs;
    for (std::set<std::string>& group : groups) {
      if (group.size() >= kMinimumListedKeyCount) jobs.emplace_back([&] { erase_listed_keys(group); });
    }
    run_jobs(std::exchange(jobs, {}));
    std::set<std::string> absent_keys;
    for (const std::string& key : groups | std::views::join) {
      jobs.emplace_back([&] {
        const S3Response response = client_.read_metadata(key);
        if (!response.is_missing()) return response.check_success();
        const std::scoped_lock lock(mutex_);
        absent_keys.insert(key);
      });
    }
    run_jobs(jobs);
    return absent_keys;
  }

  void check_body_verification(const std::string& key) override { client_.check_body_verification(key); }

  void run_jobs(std::span<const BlockingJob> jobs) override {
    job_pool_.run_jobs(jobs.size(), kMaximumConcurrentJobs, [&](std::size_t index) { jobs[index](); });
  }

  std::string format_location(const std::string& key) const override { return client_.format_location(key); }
  bool is_remote() const override { return true; }

 private:
  MultipartUpload begin_upload(const std::string& staging_name, const ObjectDescriptor& descriptor,
                               std::map<std::string, std::string> headers) {
    check_key_is_usable(descriptor);
    headers[kSha256Header] = format_hex(descriptor.sha256);
    const S3Response response = client_.send_request({"POST", descriptor.key, {{"uploads", ""}}, headers});
    const pugi::xml_document document = parse_result(response, "InitiateMultipartUploadResult");
    MultipartUpload upload{descriptor.key, document.document_element().child_value("UploadId")};
    replace_record(format_staging_key(staging_name), encode_record(upload));  // Precedes every part.
    return upload;
  }

  // Cloudflare R2 rejects unequal parts, but only when the whole object has been uploaded. So the first large
  // upload of a process is preceded by the smallest one that shows this.
  bool needs_equal_parts() {
    const std::scoped_lock lock(part_probe_mutex_);
    if (needs_equal_parts_) return *needs_equal_parts_;
    const std::string key = fmt::format("probes/{}+parts/object", part_probe_name_);
    discard_staging(part_probe_name_);  // An earlier attempt may have failed.
    UploadReceipt receipt{begin_upload(part_probe_name_, {key}, kPartChecksumHeaders)};
    const Bytes zeros(kSmallestServicePartBytes + 1);
    for (const std::size_t size_bytes : {zeros.size(), zeros.size() - 1, std::size_t{1}}) {
      const std::size_t number = receipt.parts.size() + 1;
      receipt.parts[number] = upload_part(client_, receipt.upload, number, ByteView(zeros).first(size_bytes));
    }
    const S3Response response = complete_upload(client_, receipt);
    discard_staging(part_probe_name_);
    remove_object(key);
    if (!is_completion_rejected(response)) response.check_success();
    return needs_equal_parts_.emplace(are_parts_rejected(response));
  }

  // Whether the server has failed the completions of this key for a while, although it answers other requests
  // for the key. MinIO without parity does that after a client was killed during a completion.
  bool is_upload_stuck(const ObjectDescriptor& descriptor, const S3Response& completion) {
    if (completion.status == 0 || !completion.is_transient() || completion.error_code == "SlowDown" ||
        is_completion_rejected(completion))
      return false;
    std::unique_lock lock(mutex_);
    // If the comparison throws, the whole store is failing, and the time starts again.
    const auto earlier_failure = completion_failure_times_.extract(descriptor.key);
    lock.unlock();
    compare_object(descriptor);
    const MonotonicTime now = std::chrono::steady_clock::now();
    const MonotonicTime first_time = earlier_failure ? earlier_failure.mapped() : now;
    lock.lock();
    completion_failure_times_[descriptor.key] = first_time;
    return now - first_time >= kStuckUploadTimeout;
  }

  // The batch then ends without this stream. If the abort fails too, the staging record stays, and the
  // cleaner repeats it. Until then only a paused gateway can complete the upload: with the verified bytes,
  // after its predecessors, and under the sequence number that the next batch gives this transfer again.
  bool give_up_upload(const StagedObject& object, const UploadReceipt& receipt,
                      const S3Response& completion) {
    try {
      abort_upload(client_, receipt.upload);
    } catch (const Error& error) {
      spdlog::warn("event=upload_not_aborted key={} error=\"{}\"", object.descriptor.key, error.what());
    }
    if (compare_object(object.descriptor) == Comparison::kEqual) return true;
    const std::scoped_lock lock(mutex_);
    part_rejections_[object.descriptor.key] = completion;
    return false;
  }

  // expose_object() returns no cause. So the next staging of that key fails with it, and a problem names it.
  void report_part_rejection(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    if (const auto rejection = part_rejections_.extract(key)) rejection.mapped().check_success();
  }

  // Repeats a denied completion, whose upload is aborted, so that no object is staged in vain.
  void check_completion_is_allowed(const std::string& key) {
    std::unique_lock lock(mutex_);
    if (!denied_receipts_.contains(key)) return;
    const UploadReceipt receipt = denied_receipts_.at(key);
    lock.unlock();
    if (const S3Response response = complete_upload(client_, receipt); response.is_denied())
      response.check_success();
    lock.lock();
    denied_receipts_.erase(key);
  }

  // Short at the end of the object.
  std::string download_range(const std::string& key, Range range) {
    S3Response response = client_.send_request(
        {.method = "GET",
         .key = key,
         .headers = {{"range", fmt::format("bytes={}-{}", range.begin, range.end - 1)}}});
    if (response.status == kRangeNotSatisfiable) return {};
    response.check_success();
    const bool is_partial = response.status == kPartialContent;
    const std::uint64_t end_offset = (is_partial ? range.begin : 0) + response.body.size();
    if (!is_partial || (end_offset < range.end &&
                        !response.headers["content-range"].ends_with(fmt::format("/{}", end_offset))))
      records_.confirm_object_size(key, end_offset);
    if (response.body.size() > range.size() || (!is_partial && range.begin > 0))
      throw Error(ErrorCode::kIo, "{} ignored the Range header", response.request_line);
    return std::move(response.body);
  }

  bool take_completed_name(const std::string& staging_name) {
    const std::scoped_lock lock(mutex_);
    return completed_staging_names_.erase(staging_name) > 0;
  }

  Comparison compare_object(const ObjectDescriptor& descriptor) {
    S3Response response = client_.read_metadata(descriptor.key);
    if (!response.is_missing()) response.check_success();
    const std::scoped_lock lock(mutex_);
    occupied_keys_.erase(descriptor.key);
    if (response.is_missing()) return Comparison::kAbsent;
    if (response.headers[kSha256Header] == format_hex(descriptor.sha256)) return Comparison::kEqual;
    occupied_keys_.insert(descriptor.key);
    return Comparison::kDifferent;
  }

  bool was_occupied(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    return occupied_keys_.contains(key);
  }

  // Erases the keys that one listing, which starts at the first of them, contains.
  void erase_listed_keys(std::set<std::string>& keys) {
    const Path directory = Path(client_.get_prefix() + *keys.begin()).parent_path();
    const S3Request request{.method = "GET",
                            .query = {{"list-type", "2"},
                                      {"prefix", directory.parent_path().native() + "/"},
                                      {"start-after", directory}}};
    const pugi::xml_document document = parse_result(client_.send_request(request), "ListBucketResult");
    for (const pugi::xpath_node& match : document.document_element().select_nodes("Contents/Key")) {
      const std::string key = match.node().child_value();
      if (key.starts_with(client_.get_prefix())) keys.erase(key.substr(client_.get_prefix().size()));
    }
  }

  S3Client client_;
  S3Records records_{client_, std::bind_front(&ObjectStore::create_staging_name, this)};
  std::mutex mutex_;
  std::set<std::string> completed_staging_names_;  // Until they are discarded. They have no upload to abort.
  std::set<std::string> occupied_keys_;  // They had other content when an upload was to be completed.
  std::map<std::string, UploadReceipt> denied_receipts_;           // By key.
  std::map<std::string, S3Response> part_rejections_;              // By key.
  std::map<std::string, MonotonicTime> completion_failure_times_;  // By key. Of the first in a series.
  std::mutex part_probe_mutex_;
  const std::string part_probe_name_ = create_staging_name();
  std::optional<bool> needs_equal_parts_;
  WorkerPool job_pool_{"obt-s3", kMaximumJobThreads};
};

}  // namespace

std::unique_ptr<ObjectStore> create_s3_store(const ArchiveConfig& config, const std::string& owner_name,
                                             RandomSource& random) {
  return std::make_unique<S3Store>(config, owner_name, random);
}

}  // namespace obt
