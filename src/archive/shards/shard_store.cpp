#include "archive/shards/shard_store.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "archive/shards/checkpoint_reader.h"
#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_payload.h"
#include "archive/shards/shard_recompression.h"
#include "archive/shards/shard_versions.h"
#include "format/content/containers/input_stream.h"
#include "format/content/payload/payload_decoder.h"
#include "format/content/unwrapping/stream_signatures.h"

namespace obt {
namespace {

constexpr double kMinimumRecompressibleFraction = 0.05;  // Of a payload of blocks.
constexpr std::size_t kStreamSampleBytes = 256 * kKibibyte;

std::mutex encoding_mutex;  // A fleet often asks for the same delta at once.

DecodingSources open_sources(ObjectStore& store, const Content& content) {
  return {content.payload_bytes, open_shard_payload(store, content)};
}

Content store_delta(ObjectStore& store, const Sha256Digest& sha256, const BaseFile& base_file,
                    int thread_count) {
  const CheckpointRecord base = load_checkpoint(store, base_file.sha256);
  Content delta = load_checkpoint(store, sha256).content;
  const ByteSource source = create_decoding_source(delta.verbatim_bytes, open_sources(store, delta));
  delta.base = base_file;
  ShardWriteGuard guard(store);
  store_shard_payload(store, source, {BlockMethod::kZstd, thread_count, open_checkpoint(store, base)}, delta,
                      guard);
  if (delta.sha256 != sha256)
    throw Error(ErrorCode::kMalformedData, "the shard with sha256={} is corrupt", format_hex(sha256));
  return delta;
}

Content store_delta_if_possible(ObjectStore& store, const Content& content, const BaseFile& base,
                                int thread_count) {
  try {
    return store_delta(store, content.sha256, base, thread_count);
  } catch (const Error& error) {
    if (!is_data_lost(error)) throw;
    spdlog::warn("event=delta_skipped sha256={} error=\"{}\"", format_hex(content.sha256), error.what());
    return content;
  }
}

// The record is write-once, so that every lookup of one pull, on any gateway, gives the same payload.
Content load_or_store_delta(ObjectStore& store, const Content& content, const BaseFile& base,
                            int thread_count) {
  const std::string key = format_delta_key(content, base);
  if (const auto delta = load_record<Content>(store, key)) return *delta;
  const std::scoped_lock lock(encoding_mutex);
  if (!store.read_record(key))
    store.create_record(key, encode_record(store_delta_if_possible(store, content, base, thread_count)));
  return load_record<Content>(store, key).value_or(content);
}

void store_derived_records(ObjectStore& store, ShardEntry& entry, EncodedShard encoded) {
  Content& content = entry.content;
  content.can_be_base = !encoded.file.index.empty();
  content.may_be_unwrapped &= !content.can_be_base;
  if (content.can_be_base) store_checkpoint(store, {content, std::move(encoded.file.index)});
  if (encoded.is_zstd_stream || content.may_be_unwrapped ||
      encoded.file.zstd_body_bytes > kMinimumRecompressibleFraction * content.payload_bytes)
    request_recompression(store, entry);
}

Content store_shard(ObjectStore& store, const ShardUpload& upload, const ShardEncoder& encoder,
                    bool has_streams = false) {
  ShardEntry entry{
      upload.object, {.is_directory = upload.is_directory, .may_be_unwrapped = has_streams}, upload.time};
  std::optional<ShardWriteGuard> guard(std::in_place, store);
  std::optional<ShardWriteGuard> checkpoint_guard;
  EncodedShard encoded = store_encoded_shard(store, encoder, entry.content, *guard, upload.thread_count);
  const bool is_encoded_twice = encoded.has_uncoded_floats;  // The tensors begin after the sample.
  if (is_encoded_twice) {
    Content checkpoint = entry.content;
    EncodedFile file =
        store_shard_payload(store, open_shard_file(store, entry.content),
                            {BlockMethod::kZstd, std::min(upload.thread_count, count_encoder_threads())},
                            checkpoint, checkpoint_guard.emplace(store));
    entry.content = checkpoint;
    encoded = {std::move(file)};
  }
  store_derived_records(store, entry, std::move(encoded));
  std::vector<ShardEntry> replaced_entries = commit_shard_version(
      store, entry, {}, upload.may_replace, checkpoint_guard ? &*checkpoint_guard : &*guard);
  guard.reset();
  if (!replaced_entries.empty() || is_encoded_twice) request_collection(store, std::move(replaced_entries));
  return entry.content;
}

Content store_small_shard(ObjectStore& store, const ShardUpload& upload, ByteView bytes) {
  const BufferedShard shard = encode_small_shard(bytes);
  if (upload.may_inline && shard.encoded.file.index.empty()) {
    ShardEntry entry{upload.object, {.is_directory = upload.is_directory}, upload.time, /*is_inline=*/true};
    describe_shard_payload(entry.content, shard.encoded, shard.payload.size(), compute_sha256(shard.payload));
    std::vector<ShardEntry> replaced_entries =
        commit_shard_version(store, entry, shard.payload, upload.may_replace);
    if (!replaced_entries.empty()) request_collection(store, std::move(replaced_entries));
    return entry.content;
  }
  return store_shard(store, upload, [&](const PayloadSink& sink) {
    sink.append_bytes(shard.payload);
    return shard.encoded;
  });
}

}  // namespace

Content put_shard(ObjectStore& store, const ShardUpload& upload) {
  validate_object_name(upload.object);
  reject_reserved_name(upload.object);
  InputStream input(std::cref(upload.source));
  const ByteView sample =
      input.peek_bytes(std::min(kShardSampleBytes, upload.size_bytes.value_or(kShardSampleBytes) + 1));
  try {
    if (sample.size() <= kMaximumSmallShardBytes) return store_small_shard(store, upload, sample);
    const bool has_streams = has_compressed_stream(sample.first(std::min(sample.size(), kStreamSampleBytes)));
    return store_shard(
        store, upload,
        select_fast_encoder(sample, std::bind_front(&InputStream::read_bytes, &input), upload.thread_count),
        has_streams);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    // A put reads only what it has written.
    throw Error(ErrorCode::kUnavailable,
                "the store was unmounted or lost data during the put of shard '{}': {}", upload.object,
                error.what());
  }
}

void read_shard_file(ObjectStore& store, const Content& content, Range range, const ByteSink& sink,
                     const std::string& object) {
  Bytes chunk(std::min(kMinimumPartBytes, range.end));
  if (content.compression == Compression::kNone) {
    for (const RangeReader read_payload = open_shard_payload(store, content, object); !range.empty();
         range.begin += chunk.size()) {
      chunk.resize(std::min(range.size(), chunk.size()));
      read_payload(range.begin, chunk);
      sink(chunk);
    }
    return;
  }
  const ByteSource source = open_shard_file(store, content, object);
  for (std::uint64_t offset = 0; offset < range.end;) {
    const std::size_t count = source(chunk);
    if (count == 0)
      throw Error(ErrorCode::kMalformedData, "the shard with sha256={} ends at offset {}",
                  format_hex(content.sha256), offset);
    const std::uint64_t begin = std::max(offset, range.begin);
    const std::uint64_t end = std::min(offset + count, range.end);
    if (begin < end) sink(ByteView(chunk).subspan(begin - offset, end - begin));
    offset += count;
  }
}

std::optional<Content> find_shard(ObjectStore& store, const std::string& object,
                                  PayloadVersion node_version) {
  if (!is_supply_stream(object)) {
    const auto record = find_shard_entry(store, object);
    return record ? std::optional(select_recompressed_content(store, record->content, node_version))
                  : std::nullopt;
  }
  const std::string stream = *Path(object).begin();
  const std::string digest = stream.substr(stream.rfind('-') + 1);
  std::optional<CheckpointRecord> record =
      is_digest(digest) ? find_checkpoint(store, parse_digest(digest)) : std::nullopt;
  if (!record) return std::nullopt;
  record->content.is_directory = false;  // A retained base is not unpacked.
  return record->content;
}

bool is_shard_intact(ObjectStore& store, const ShardEntry& entry) {
  try {
    verify_shard_payload(store, entry.content, entry.object);
    if (const Content content = find_recompressed_content(store, entry.content); content != entry.content)
      verify_shard_payload(store, content);
    return !entry.content.can_be_base || find_checkpoint(store, entry.content.sha256);
  } catch (const Error& error) {
    if (!is_data_lost(error) && error.get_code() != ErrorCode::kIo) throw;
    spdlog::warn("event=shard_damaged object={} error=\"{}\"", entry.object, error.what());
    return false;
  }
}

Content select_delta(ObjectStore& store, const Content& content, const BaseFile& base, int thread_count) {
  if (!may_use_delta(content, base) || content.sha256 == base.sha256) return content;
  Content delta = load_or_store_delta(store, content, base, thread_count);
  if (!delta.base || !is_notably_smaller(delta.payload_bytes, content.payload_bytes)) return content;
  delta.base = base;
  delta.is_directory = content.is_directory;
  return delta;
}

Fragment read_shard_fragment(ObjectStore& store, const Content& content, const PayloadDescriptor& descriptor,
                             Range range, const std::string& object) {
  try {
    return read_payload_fragment(store, content, descriptor, range, object);
  } catch (const Error& error) {
    if (!is_data_lost(error)) throw;
    // A restored store has the job again that creates a recompressed payload.
    if (has_recompression_job(store, content))
      throw Error(ErrorCode::kUnavailable, "the shard is being recompressed");
    if (!content.base || !content.encoded_origin.empty()) throw;
  }
  // No user can put a delta again, so it is encoded again.
  const std::unique_lock lock(encoding_mutex, std::try_to_lock);
  if (!lock) throw Error(ErrorCode::kUnavailable, "another delta is being encoded");
  store_delta(store, content.sha256, *content.base, /*thread_count=*/0);
  return read_payload_fragment(store, content, descriptor, range);
}

}  // namespace obt
