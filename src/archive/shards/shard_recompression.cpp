#include "archive/shards/shard_recompression.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_names.h"
#include "archive/shards/shard_payload.h"
#include "archive/shards/shard_sweep.h"
#include "format/content/containers/input_stream.h"
#include "format/content/unwrapping/stream_signatures.h"

namespace obt {
namespace {

constexpr std::uint64_t kMinimumRecompressedPayloadBytes = 4 * kKibibyte;
constexpr std::size_t kTrialBytes = kMebibyte;
constexpr std::uint64_t kMaximumUnsampledBytes = 4 * kTrialBytes;
constexpr double kMaximumRecompressedFraction = 0.99;
constexpr std::uint64_t kMinimumDeltaFileBytes = 256 * kKibibyte;
constexpr double kMinimumSharedFraction = 0.2;  // Of a shard's text, for a delta.

struct PayloadLimitExceeded : std::exception {};

bool can_recompress(const Content& content) {
  return (content.compression != Compression::kNone || content.may_be_unwrapped) && content.origin.empty() &&
         !content.base && content.size_bytes > kMaximumSmallShardBytes &&
         content.payload_bytes >= kMinimumRecompressedPayloadBytes;
}

// Checkpoints have deltas of their own.
bool can_have_text_delta(const Content& content) {
  return !content.can_be_base && content.size_bytes >= kMinimumDeltaFileBytes;
}

std::string format_job_key(const RecompressionJob& job) {
  return fmt::format("{}/{}-{}", kShardJobsKey, format_hex(job.sha256), job.size_bytes);
}

std::optional<RecompressionJob> parse_job_name(std::string_view name) {
  RecompressionJob job;
  const std::size_t digit_count = 2 * job.sha256.size();
  if (name.find_first_not_of("0123456789abcdef") != digit_count) return std::nullopt;
  std::ranges::copy(parse_hex(name.substr(0, digit_count)), job.sha256.begin());
  std::from_chars(name.data() + digit_count + 1, name.data() + name.size(), job.size_bytes);
  return format_job_key(job).ends_with(name) ? std::optional(job) : std::nullopt;
}

class Recompression {
 public:
  Recompression(ObjectStore& store, const Content& content, std::stop_token stop_token)
      : store_(store), content_(content), stop_token_(std::move(stop_token)) {}

  void try_codings(int thread_count) {
    const bool has_streams = !content_.can_be_base &&
                             has_compressed_stream(InputStream(open_file()).peek_bytes(kShardSampleBytes));
    const bool is_unwrapped =
        has_streams && try_coding(create_unwrapping_encoder(open_file(), {thread_count}));
    if (!is_unwrapped && content_.compression != Compression::kNone) try_byte_codings(thread_count);
    if (const auto predecessor =
            load_intact_record<ShardEntry>(store_, format_predecessor_key(content_.sha256)))
      try_delta(*predecessor, thread_count);
    spdlog::debug("event=shard_recompressed sha256={} put_payload_bytes={} payload_bytes={}",
                  format_hex(content_.sha256), content_.payload_bytes, smallest_.payload_bytes);
    // The collector has deleted the shard's content meanwhile, and does not know the new payload.
    if (!is_payload_retained(store_, content_.payload_sha256, {})) request_collection(store_, {});
  }

 private:
  void try_byte_codings(int thread_count) {
    if (content_.compression != Compression::kZstd)
      try_coding(create_stream_encoder(open_file(), thread_count));
    if (content_.compression != Compression::kZstd || content_.size_bytes <= kMaximumUnsampledBytes ||
        is_bzip3_useful(InputStream(open_file()).peek_bytes(kTrialBytes)))
      try_coding(create_block_encoder(open_file(), {BlockMethod::kBzip3, thread_count}));
  }

  // A node that holds the predecessor selects the delta itself. The store need not keep that base.
  void try_delta(const ShardEntry& predecessor, int thread_count) {
    const Content& base = predecessor.content;
    BaseSelector selector([&] { return open_file(base); });
    if (selector.estimate_shared_fraction(open_file()) < kMinimumSharedFraction) return;
    ShardWriteGuard guard(store_);
    const std::optional<Content> delta = store_smaller_payload(
        create_unwrapping_encoder(open_file(), {.thread_count = thread_count, .base = &selector}), guard);
    if (!delta) return;
    smallest_.alternatives = {
        {delta->payload_bytes, delta->payload_sha256,
         BaseFile{0, Path(predecessor.object).filename(), base.size_bytes, base.sha256, base.is_directory},
         predecessor.object,
         PayloadCoding{delta->compression, delta->verbatim_bytes, delta->payload_version}}};
    store_.replace_record(format_recompressed_key(content_.sha256), encode_record(smallest_));
  }

  ByteSource open_file() { return open_file(content_); }
  ByteSource open_file(const Content& content) {
    return [this, source = open_shard_file(store_, content)](MutableByteView bytes) {
      if (stop_token_.stop_requested()) throw Error(ErrorCode::kUnavailable, "the node is stopping");
      return source(bytes);
    };
  }

  // Throws before the payload is exposed if it is too large or belongs to another file.
  EncodedShard encode_smaller_payload(const ShardEncoder& encoder, const PayloadSink& sink) const {
    std::uint64_t payload_bytes = 0;
    PayloadSink limited_sink = sink;
    limited_sink.append_bytes = [&](ByteView bytes) {
      payload_bytes += bytes.size();
      if (payload_bytes > kMaximumRecompressedFraction * smallest_.payload_bytes)
        throw PayloadLimitExceeded();
      sink.append_bytes(bytes);
    };
    EncodedShard encoded = encoder(limited_sink);
    if (encoded.file.sha256 != content_.sha256)
      throw Error(ErrorCode::kMalformedData, "the shard with sha256={} is corrupt",
                  format_hex(content_.sha256));
    return encoded;
  }

  std::optional<Content> store_smaller_payload(const ShardEncoder& encoder, ShardWriteGuard& guard) {
    Content result = content_;
    try {
      store_encoded_shard(store_,
                          std::bind_front(&Recompression::encode_smaller_payload, this, std::cref(encoder)),
                          result, guard);
    } catch (const PayloadLimitExceeded&) {
      return std::nullopt;
    }
    return result;
  }

  // Returns whether the result is the smallest so far.
  bool try_coding(const ShardEncoder& encoder) {
    ShardWriteGuard guard(store_);
    const std::optional<Content> result = store_smaller_payload(encoder, guard);
    if (!result) return false;
    smallest_ = *result;
    store_.replace_record(format_recompressed_key(content_.sha256), encode_record(smallest_));
    return true;
  }

  ObjectStore& store_;
  const Content& content_;
  const std::stop_token stop_token_;
  Content smallest_ = content_;
};

// A damaged name record does not stop the put that repairs it.
std::optional<ShardEntry> find_predecessor(ObjectStore& store, const ShardEntry& entry) {
  try {
    std::optional<ShardEntry> predecessor =
        can_have_text_delta(entry.content) ? find_shard_entry(store, entry.object) : std::nullopt;
    if (predecessor && can_have_text_delta(predecessor->content) &&
        predecessor->content.sha256 != entry.content.sha256)
      return predecessor;
  } catch (const Error& error) {
    if (!is_data_lost(error)) throw;
  }
  return std::nullopt;
}

void release_predecessor(ObjectStore& store, const Sha256Digest& sha256) {
  if (!store.read_record(format_predecessor_key(sha256))) return;
  store.remove_record(format_predecessor_key(sha256));
  request_collection(store, {});
}

}  // namespace

// A job also runs if its result exists, so that putting a shard again repairs both of its payloads.
void request_recompression(ObjectStore& store, const ShardEntry& entry) {
  const Content& content = entry.content;
  if (!can_recompress(content)) return;
  if (const std::optional<ShardEntry> predecessor = find_predecessor(store, entry))
    store.replace_record(format_predecessor_key(content.sha256), encode_record(*predecessor));
  store.replace_record(format_job_key({content.sha256, content.size_bytes}), encode_record(content));
}

bool has_recompression_job(ObjectStore& store, const Content& content) {
  return can_recompress(content) && store.read_record(format_job_key({content.sha256, content.size_bytes}));
}

std::set<RecompressionJob> list_recompression_jobs(ObjectStore& store) {
  std::set<RecompressionJob> jobs;
  for (const std::string& name : store.list_children(kShardJobsKey)) {
    if (const std::optional<RecompressionJob> job = parse_job_name(name)) jobs.insert(*job);
  }
  return jobs;
}

void run_recompression_job(ObjectStore& store, const RecompressionJob& job, int thread_count,
                           const std::stop_token& stop_token) {
  try {
    if (const auto content = load_record<Content>(store, format_job_key(job)))
      Recompression(store, *content, stop_token).try_codings(thread_count);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kStorageExhausted) release_predecessor(store, job.sha256);
    if (!is_data_lost(error)) throw;
    spdlog::warn("event=recompression_skipped sha256={} error=\"{}\"", format_hex(job.sha256), error.what());
  }
  release_predecessor(store, job.sha256);
  store.remove_record(format_job_key(job));
}

Content find_recompressed_content(ObjectStore& store, const Content& content) {
  if (!can_recompress(content)) return content;
  auto result = load_intact_record<Content>(store, format_recompressed_key(content.sha256));
  if (!result ||
      (result->payload_bytes >= content.payload_bytes && result->payload_sha256 != content.payload_sha256))
    return content;
  result->is_directory = content.is_directory;
  result->can_be_base = content.can_be_base;
  return *result;
}

// A late request can create the record again after its payload was collected.
Content select_recompressed_content(ObjectStore& store, const Content& content, PayloadVersion node_version) {
  Content result = find_recompressed_content(store, content);
  if (result == content || result.payload_version > node_version) return content;
  const CondemnedKeys condemned = load_condemned_keys(store);
  std::erase_if(result.alternatives, [&](const PayloadVariant& variant) {
    return variant.coding.value_or(PayloadCoding()).payload_version > node_version ||
           !is_payload_retained(store, variant.payload_sha256, condemned);
  });
  return is_payload_retained(store, result.payload_sha256, condemned) ? result : content;
}

}  // namespace obt
