#include "archive/shards/checkpoint_reader.h"

#include "archive/shards/shard_payload.h"
#include "format/content/payload/payload_decoder.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumEncodedHeaderBytes = 256;

// The entries are adjacent, so one request reads their blocks.
std::vector<EncodedBlock> read_indexed_blocks(std::span<const IndexedBlock> entries,
                                              const DecodingSources& sources) {
  const std::uint64_t begin = entries.front().payload_offset;
  const std::uint64_t end =
      std::min(sources.payload_bytes,
               entries.back().payload_offset + kMaximumEncodedHeaderBytes + entries.back().size_bytes);
  Bytes payload(end - std::min(begin, end));
  sources.read_payload(begin, payload);
  const auto get_bytes = [&](std::uint64_t offset, std::size_t size_bytes) {
    if (offset + size_bytes > end)
      throw Error(ErrorCode::kMalformedData, "the payload is corrupt before offset {}", offset);
    return ByteView(payload).subspan(offset - begin, size_bytes);
  };
  std::vector<EncodedBlock> blocks;
  for (const IndexedBlock& entry : entries) {
    const ByteView fields = get_bytes(entry.payload_offset + 1, get_bytes(entry.payload_offset, 1).front());
    const BlockHeader header = decode_block_header(fields);
    if (header.size_bytes != entry.size_bytes || header.crc != entry.crc)
      throw Error(ErrorCode::kMalformedData, "the payload is corrupt at offset {}", entry.payload_offset);
    const ByteView body = get_bytes(entry.payload_offset + 1 + fields.size(), header.body_bytes);
    blocks.push_back({header, Bytes(body.begin(), body.end())});
  }
  return blocks;
}

void decode_file_range(const CheckpointRecord& checkpoint, const DecodingSources& sources,
                       std::uint64_t offset, MutableByteView bytes) {
  const auto& [content, index] = checkpoint;
  if (offset < content.verbatim_bytes) {
    const std::size_t count = std::min(bytes.size(), content.verbatim_bytes - offset);
    sources.read_payload(offset, bytes.first(count));
    offset += count;
    bytes = bytes.subspan(count);
  }
  if (bytes.empty()) return;
  const std::uint64_t end = offset + bytes.size();
  if (index.empty() || offset < index.front().offset || end > index.back().offset + index.back().size_bytes)
    throw Error(ErrorCode::kMalformedData, "the checkpoint's index lacks the range [{}, {})", offset, end);
  const std::span entries(std::prev(std::ranges::upper_bound(index, offset, {}, &IndexedBlock::offset)),
                          std::ranges::lower_bound(index, end, {}, &IndexedBlock::offset));
  std::size_t skipped_bytes = offset - entries.front().offset;
  try {
    for (const Buffer& block : decode_blocks(read_indexed_blocks(entries, sources), sources)) {
      const std::size_t count = std::min(block.size() - skipped_bytes, bytes.size());
      std::copy_n(block.data() + std::exchange(skipped_bytes, 0), count, bytes.data());
      bytes = bytes.subspan(count);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument) throw;
    throw Error(ErrorCode::kMalformedData, "{}", error.what());
  }
}

}  // namespace

void store_checkpoint(ObjectStore& store, const CheckpointRecord& checkpoint) {
  create_revision_record(store, kShardCheckpointsKey, format_hex(checkpoint.content.sha256),
                         encode_record(checkpoint));
}

std::vector<std::string> list_checkpoint_keys(ObjectStore& store, const Sha256Digest& sha256) {
  return list_revision_keys(store, kShardCheckpointsKey, format_hex(sha256));
}

// The collector may replace a listed record by a later one.
std::optional<CheckpointRecord> find_checkpoint(ObjectStore& store, const Sha256Digest& sha256) {
  for (std::vector<std::string> tried_keys;;) {
    std::vector<std::string> keys = list_checkpoint_keys(store, sha256);
    if (keys == tried_keys) return std::nullopt;
    for (const std::string& key : keys) {
      if (auto record = load_intact_record<CheckpointRecord>(store, key)) return record;
    }
    tried_keys = std::move(keys);
  }
}

CheckpointRecord load_checkpoint(ObjectStore& store, const Sha256Digest& sha256) {
  std::optional<CheckpointRecord> record = find_checkpoint(store, sha256);
  if (!record)
    throw Error(ErrorCode::kNotFound, "the store has no checkpoint with sha256={}", format_hex(sha256));
  return *std::move(record);
}

EncodingBase open_checkpoint(ObjectStore& store, const CheckpointRecord& checkpoint) {
  const DecodingSources sources{checkpoint.content.payload_bytes,
                                open_shard_payload(store, checkpoint.content)};
  return {checkpoint.index, std::bind_front(decode_file_range, checkpoint, sources)};
}

}  // namespace obt
