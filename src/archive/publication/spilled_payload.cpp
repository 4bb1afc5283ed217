#include "archive/publication/spilled_payload.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/record_format.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr std::size_t kConcurrentChunkReadCount = 2;  // For each of up to 40 staging jobs.
constexpr std::string_view kEncryptedChunkSuffix = ".encrypted";

struct ChunkRecord {
  HashState begin_state{};
  std::vector<HashState> inner_states;
  HashState end_state{};
  Bytes data;

  OBT_FIELDS(begin_state, inner_states, end_state, data)

  void append_states(const Fragment& fragment, bool is_first) {
    if (is_first) {
      begin_state = fragment.begin_state;
    } else if (fragment.begin_state == end_state) {
      inner_states.push_back(end_state);
    } else {
      throw Error(ErrorCode::kMalformedData, "the hash chain of payload {} breaks at offset {}",
                  to_string(fragment.descriptor.id), fragment.offset);
    }
    inner_states.insert(inner_states.end(), fragment.inner_states.begin(), fragment.inner_states.end());
    end_state = fragment.end_state;
  }

  Fragment make_fragment(const PayloadDescriptor& descriptor, std::uint64_t offset, Buffer bytes) const {
    return {descriptor, offset, std::move(bytes), begin_state, end_state, inner_states};
  }
};

}  // namespace

std::optional<SpillChunk> parse_chunk_name(const std::string& name) {
  try {
    const bool is_encrypted = name.ends_with(kEncryptedChunkSuffix);
    auto chunk = decode_value<SpillChunk>(
        parse_hex(name.substr(0, name.size() - (is_encrypted ? kEncryptedChunkSuffix.size() : 0))),
        FieldLayout::kVersion1);
    chunk.descriptor.is_encrypted = is_encrypted;
    if (is_valid_fragment_range(chunk.descriptor, chunk.get_range())) return chunk;
  } catch (const Error& error) {
    spdlog::warn("ignoring the spill record {}: {}", escape_text(name), error.what());
  }
  return std::nullopt;
}

std::string SpillChunk::format_key(const std::string& parent_key) const {
  return fmt::format("{}/{}{}", parent_key, format_hex(encode_value(*this, FieldLayout::kVersion1)),
                     descriptor.is_encrypted ? kEncryptedChunkSuffix : "");
}

bool SpilledPayload::write_chunk(const SpillChunk& chunk, std::span<Fragment> fragments) const {
  ChunkRecord record;
  record.data.reserve(chunk.size_bytes);
  for (Fragment& fragment : fragments) {
    if (!verify_fragment(fragment)) return false;
    record.append_states(fragment, fragment.offset == chunk.offset);
    record.data.insert(record.data.end(), fragment.data.data(), fragment.data.data() + fragment.data.size());
  }
  store_.replace_record(chunk.format_key(parent_key_), encode_record(record));
  return true;
}

void SpilledPayload::add_chunk(const SpillChunk& chunk) {
  const std::scoped_lock lock(mutex_);
  chunks_.emplace(chunk.offset, chunk);
  largest_chunk_bytes_ = std::max(largest_chunk_bytes_, chunk.size_bytes);
}

std::vector<SpillChunk> SpilledPayload::list_chunks(Range range) const {
  const std::scoped_lock lock(mutex_);
  std::vector<SpillChunk> chunks;
  for (auto entry = chunks_.lower_bound(range.begin - std::min(range.begin, largest_chunk_bytes_));
       entry != chunks_.end() && entry->first < range.end; ++entry) {
    if (entry->second.get_range().end > range.begin) chunks.push_back(entry->second);
  }
  std::ranges::sort(chunks, std::greater(), &SpillChunk::serial_number);
  return chunks;
}

Fragment SpilledPayload::read_fragment(Range range) {
  ChunkRecord record;
  const Buffer bytes = Buffer::allocate_aligned(range.size());
  for (const auto& [offset, slice] : read_slices(range)) {
    record.append_states(slice, offset == range.begin);
    std::copy_n(slice.data.data(), slice.data.size(), bytes.data() + (offset - range.begin));
  }
  Fragment fragment = record.make_fragment(descriptor_, range.begin, bytes);
  // The checksums of the records have covered these bytes and states.
  if (descriptor_.is_encrypted) fragment.checksums = compute_segment_checksums(fragment);
  return fragment;
}

Fragment SpilledPayload::read_chunk(const SpillChunk& chunk) const {
  const std::string key = chunk.format_key(parent_key_);
  const std::optional<ChunkRecord> record = load_record<ChunkRecord>(store_, key);
  if (!record || record->data.size() != chunk.size_bytes ||
      record->inner_states.size() != (chunk.size_bytes - 1) / descriptor_.segment_bytes) {
    throw Error(ErrorCode::kMalformedData, "record {} is missing or does not have size_bytes={}", key,
                chunk.size_bytes);
  }
  return record->make_fragment(descriptor_, chunk.offset, Buffer::copy_from(record->data));
}

std::map<std::uint64_t, Fragment> SpilledPayload::read_slices(Range range) const {
  std::map<std::uint64_t, Fragment> slices;
  std::vector<BlockingJob> jobs;
  IntervalSet missing_ranges = range;
  for (const SpillChunk& chunk : list_chunks(range)) {
    const IntervalSet parts = missing_ranges & chunk.get_range();
    if (parts.empty()) continue;
    missing_ranges -= parts;
    for (const Range part : parts) slices.try_emplace(part.begin);
    jobs.emplace_back([this, &slices, chunk, parts] {
      const Fragment fragment = read_chunk(chunk);
      for (const Range part : parts) slices.at(part.begin) = slice_fragment(fragment, part);
    });
  }
  if (!missing_ranges.empty()) {
    throw Error(ErrorCode::kMalformedData, "payload {} lacks ranges {}", to_string(descriptor_.id),
                missing_ranges.to_string());
  }
  store_.run_limited_jobs(jobs, kConcurrentChunkReadCount);
  return slices;
}

}  // namespace obt
