#include "shards/shard_store.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <mutex>

#include "content/payload/payload_decoder.h"
#include "content/zstd_stream.h"
#include "shards/shard_deletion.h"
#include "shards/shard_payload.h"
#include "shards/shard_records.h"

namespace obt {
namespace {

// A smaller gain is not worth the node's copy of the base.
constexpr double kMaximumDeltaFraction = 0.97;

std::mutex encoding_mutex;  // A fleet often asks for the same delta at once.

std::string format_delta_key(const Content& content, const BaseFile& base) {
  return fmt::format("{}/{}-{}", kShardDeltasKey, format_hex(content.sha256), format_hex(base.sha256));
}

bool is_data_lost(const Error& error) {
  using enum ErrorCode;
  return error.get_code() == kNotFound || error.get_code() == kMalformedData ||
         error.get_code() == kInvalidArgument;
}

CheckpointRecord load_checkpoint(ObjectStore& store, const Sha256Digest& sha256) {
  auto record = load_record<CheckpointRecord>(store, format_checkpoint_key(sha256));
  if (!record)
    throw Error(ErrorCode::kNotFound, "the store has no checkpoint with sha256={}", format_hex(sha256));
  return *std::move(record);
}

DecodingSources open_sources(ObjectStore& store, const Content& content) {
  return {content.payload_bytes, open_shard_payload(store, content)};
}

// The encoder reads whole blocks of its base, and each of them decodes by itself.
EncodingBase open_base(ObjectStore& store, const CheckpointRecord& base) {
  return {base.index,
          [&base, sources = open_sources(store, base.content)](std::uint64_t offset, MutableByteView bytes) {
            const IndexedBlock& entry =
                *std::ranges::lower_bound(base.index, offset, {}, &IndexedBlock::offset);
            const Buffer block = decode_block_at(entry.payload_offset, sources);
            std::copy_n(block.data(), std::min(block.size(), bytes.size()), bytes.data());
          }};
}

Content store_delta(ObjectStore& store, const Sha256Digest& sha256, const BaseFile& base_file,
                    int thread_count) {
  const CheckpointRecord base = load_checkpoint(store, base_file.sha256);
  Content delta = load_checkpoint(store, sha256).content;
  const ByteSource source = create_decoding_source(delta.verbatim_bytes, open_sources(store, delta));
  delta.base = base_file;
  ShardWriteGuard guard(store);
  store_shard_payload(store, source, {BlockMethod::kBzip3, thread_count, open_base(store, base)}, delta,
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

}  // namespace

Content put_shard(ObjectStore& store, const ShardUpload& upload) {
  validate_object_name(upload.object);
  reject_reserved_name(upload.object);
  Content content{.is_directory = upload.is_directory};
  ShardWriteGuard guard(store, upload.wait_for_lock);
  EncodedFile file =
      store_shard_payload(store, upload.source, {BlockMethod::kBzip3, upload.thread_count}, content, guard);
  content.can_be_base = !file.index.empty();
  if (content.can_be_base) {
    store.replace_record(format_checkpoint_key(content.sha256),
                         encode_record(CheckpointRecord{content, std::move(file.index)}));
  }
  const std::string name_key = format_name_key(upload.object);
  const auto previous_entry = load_intact_record<ShardEntry>(store, name_key, ShardEntry{upload.object});
  store.replace_record(name_key, encode_record(ShardEntry{upload.object, content, upload.time}));
  if (previous_entry && previous_entry->content.payload_sha256 != content.payload_sha256)
    request_collection(store, {*previous_entry});
  return content;
}

std::optional<ShardEntry> find_shard_entry(ObjectStore& store, const std::string& object) {
  return load_record<ShardEntry>(store, format_name_key(object));
}

void read_shard_file(ObjectStore& store, const Content& content, Range range, const ByteSink& sink) {
  const DecodingSources sources = open_sources(store, content);
  const auto read_payload = [&](Range payload_range, const ByteSink& payload_sink) {
    for (Bytes chunk; !payload_range.empty(); payload_range.begin += chunk.size()) {
      chunk.resize(std::min(payload_range.size(), kMinimumPartBytes));
      sources.read_payload(payload_range.begin, chunk);
      payload_sink(chunk);
    }
  };
  if (content.compression == Compression::kNone) return read_payload(range, sink);
  std::uint64_t offset = 0;
  const auto select_range = [&](ByteView bytes) {
    const std::uint64_t begin = std::max(offset, range.begin);
    const std::uint64_t end = std::min(offset + bytes.size(), range.end);
    if (begin < end) sink(bytes.subspan(begin - offset, end - begin));
    offset += bytes.size();
  };
  if (content.compression == Compression::kZstd) {
    Decompressor decompressor(select_range);
    return read_payload({0, content.payload_bytes},
                        [&](ByteView bytes) { decompressor.append_bytes(bytes); });
  }
  const ByteSource source = create_decoding_source(content.verbatim_bytes, sources);
  for (Bytes chunk(std::min<std::size_t>(kMaximumBlockBytes, content.size_bytes)); offset < range.end;) {
    const std::size_t count = source(chunk);
    if (count == 0)
      throw Error(ErrorCode::kMalformedData, "the shard with sha256={} ends at offset {}",
                  format_hex(content.sha256), offset);
    select_range({chunk.data(), count});
  }
}

std::optional<Content> find_shard(ObjectStore& store, const std::string& object) {
  if (!is_supply_stream(object)) {
    const auto record = find_shard_entry(store, object);
    return record ? std::optional(record->content) : std::nullopt;
  }
  const std::string stream = *Path(object).begin();
  auto record = load_record<CheckpointRecord>(
      store, join_key(kShardCheckpointsKey, stream.substr(stream.rfind('-') + 1)));
  if (!record) return std::nullopt;
  record->content.is_directory = false;  // A retained base is not unpacked.
  return record->content;
}

Content select_delta(ObjectStore& store, const Content& content, const BaseFile& base, int thread_count) {
  // The node has checked that it has storage for the base and a file of a similar size.
  if (!content.can_be_base || content.sha256 == base.sha256 || content.size_bytes > 2 * base.size_bytes)
    return content;
  Content delta = load_or_store_delta(store, content, base, thread_count);
  if (!delta.base || delta.payload_bytes > kMaximumDeltaFraction * content.payload_bytes) return content;
  delta.base = base;
  delta.is_directory = content.is_directory;
  return delta;
}

std::vector<ShardEntry> list_shards(ObjectStore& store, std::string_view prefix) {
  std::vector<ShardEntry> shards;
  for (auto& [name, shard] : load_children<ShardEntry>(store, kShardNamesKey)) {
    if (shard.object.starts_with(prefix)) shards.push_back(std::move(shard));
  }
  std::ranges::sort(shards, [](const ShardEntry& left, const ShardEntry& right) {
    return strverscmp(left.object.c_str(), right.object.c_str()) < 0;
  });
  return shards;
}

Fragment read_shard_fragment(ObjectStore& store, const Content& content, const PayloadDescriptor& descriptor,
                             Range range) {
  try {
    return read_payload_fragment(store, content, descriptor, range);
  } catch (const Error& error) {
    if (!content.base || !is_data_lost(error)) throw;
  }
  // No user can put a delta again, so it is encoded again.
  const std::unique_lock lock(encoding_mutex, std::try_to_lock);
  if (!lock) throw Error(ErrorCode::kUnavailable, "another delta is being encoded");
  store_delta(store, content.sha256, *content.base, /*thread_count=*/0);
  return read_payload_fragment(store, content, descriptor, range);
}

}  // namespace obt
