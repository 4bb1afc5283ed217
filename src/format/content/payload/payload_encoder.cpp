#include "format/content/payload/payload_encoder.h"

#include <spdlog/spdlog.h>

#include "base/core/parallel_jobs.h"
#include "base/core/rounding.h"
#include "base/platform/pool_future.h"
#include "format/content/payload/block_codec.h"
#include "format/content/payload/byte_codecs.h"
#include "format/content/payload/part_index_builder.h"
#include "format/content/payload/payload_decoder.h"

namespace obt {
namespace {

constexpr std::size_t kMinimumEncodedFileBytes = 2 * kKibibyte;
constexpr std::size_t kMaximumPendingBytes = 48 * kMebibyte;
constexpr std::size_t kMaximumPendingBlockCount = 512;
constexpr int kMaximumThreadCount = 8;

constexpr std::uint64_t kMinimumFoundFloatBytes = 16 * kKibibyte;  // For a checkpoint of an unknown format.

// Trained values take their mantissa and about 3.45 bits, or 1.5 bits if they are unsigned.
std::uint64_t estimate_standalone_bytes(const InputBlock& block) {
  if (!block.type) return block.bytes.size();
  const FloatArray elements{block.bytes.get_view(), get_element_bytes(*block.type)};
  const double bit_count =
      get_float_format(*block.type).mantissa_bits + (elements.get_sign_word(0) == 0 ? 1.5 : 3.45);
  return static_cast<std::uint64_t>(elements.size() * bit_count / 8);
}

class PayloadEncoder {
 public:
  PayloadEncoder(const ByteSource& source, const PayloadSink& sink, EncoderOptions options)
      : sink_(sink),
        options_(std::move(options)),
        reader_(source,
                options_.other_method == BlockMethod::kBzip3 ? kMaximumBzip3BlockBytes : kByteBlockBytes,
                options_.base ? &*options_.base : nullptr, options_.file_name) {
    if (!options_.base) return;
    for (const IndexedBlock& entry : options_.base->index) base_entries_.emplace(entry.key, &entry);
  }

  EncodedFile encode_blocks() {
    while (!reader_.is_at_end()) {
      const InputBlock block = reader_.read_block();
      file_.size_bytes += block.bytes.size();
      if (file_.size_bytes > kMaximumPayloadBytes)
        throw Error(ErrorCode::kInvalidArgument, "the file exceeds the limit of {} bytes",
                    kMaximumPayloadBytes);
      part_index_.scan_file_bytes(block.bytes.get_view());
      if (!hasher_ && can_stay_verbatim(block)) {
        append_payload(block.bytes.get_view());
        file_.verbatim_bytes = payload_bytes_;
        continue;
      }
      if (!hasher_) end_verbatim_prefix();
      if (!is_checkpoint_ && proves_checkpoint(block)) begin_checkpoint();
      submit_block(block);
      while (pending_bytes_ >= get_pending_limit_bytes() ||
             pending_blocks_.size() >= kMaximumPendingBlockCount)
        emit_oldest_block();
    }
    while (!pending_blocks_.empty()) emit_oldest_block();
    if (hasher_) {
      file_.sha256 = hasher_->get_digest();
      append_payload(part_index_.finish_index(*file_.sha256));
    }
    if (!is_checkpoint_ || !is_copy_complete_) file_.index.clear();
    file_.notice = reader_.get_notice();
    return std::move(file_);
  }

 private:
  struct ProcessedBlock {
    EncodedBlock encoded;
    IndexedBlock entry;
    std::uint64_t saved_bytes = 0;
  };

  struct PendingBlock {
    std::uint64_t offset = 0;
    std::future<IndexedPart> hashing;
    std::future<ProcessedBlock> encoding;
  };

  struct TwinLocation {
    IndexedBlock entry;
    std::uint64_t payload_end = 0;
  };

  bool can_stay_verbatim(const InputBlock& block) {
    if (block.is_tensor) return false;
    if (const IndexedBlock* entry = find_base_entry(block);
        entry != nullptr && entry->crc == compute_crc32c(block.bytes.get_view()))
      return false;
    if (block.bytes.size() < kByteBlockBytes) {
      if (!reader_.is_at_end()) return false;  // A tensor follows.
      if (block.offset > 0 || block.bytes.size() < kMinimumEncodedFileBytes) return true;
    }
    return !is_compressible(block.bytes.get_view());
  }

  void end_verbatim_prefix() {
    hasher_.emplace(payload_bytes_ == 0 ? Sha256Hasher() : sink_.copy_hasher(), payload_bytes_);
    if (options_.thread_count == 0 || reader_.is_at_end()) return;
    hashing_pool_.emplace("obt-hash", 1);
    encoding_pool_.emplace("obt-encode", options_.thread_count);
  }

  bool proves_checkpoint(const InputBlock& block) {
    if (!block.matched_base) return block.type.has_value();
    found_float_bytes_ += block.bytes.size();
    return found_float_bytes_ >=
           std::max(kMinimumFoundFloatBytes, file_.size_bytes / kFoundFloatShareDivisor);
  }

  // Other files need no copy, so the bytes so far are copied only now, from the payload.
  void begin_checkpoint() {
    is_checkpoint_ = true;
    if (!options_.copy || !sink_.read_range) return;
    while (!pending_blocks_.empty()) emit_oldest_block();
    InputStream decoded(
        create_decoding_source(file_.verbatim_bytes, describe_sources(payload_bytes_, sink_.read_range)));
    const Buffer buffer = Buffer::allocate(kByteBlockBytes);
    std::vector<IndexedBlock> verbatim_entries;
    try {
      while (const std::uint32_t size_bytes = decoded.read_bytes(buffer.get_view())) {
        const ByteView bytes = buffer.get_view().first(size_bytes);
        const std::uint64_t offset = decoded.get_offset() - size_bytes;
        options_.copy->write_range(offset, bytes);
        if (offset < file_.verbatim_bytes &&
            verbatim_entries.size() + file_.index.size() < kMaximumIndexedBlockCount / 2)
          verbatim_entries.push_back({offset, offset, size_bytes, compute_crc32c(bytes), offset});
      }
    } catch (const Error& error) {
      spdlog::warn("event=base_copy_incomplete error=\"{}\"", error.what());
      is_copy_complete_ = false;
    }
    file_.index.insert(file_.index.begin(), verbatim_entries.begin(), verbatim_entries.end());
  }

  template <typename Job, typename Result = std::invoke_result_t<Job>>
  static std::future<Result> start_job(std::optional<WorkerPool>& pool, Job job) {
    if (!pool) return std::async(std::launch::deferred, std::move(job));
    return submit_future_job(*pool, std::move(job));
  }

  void submit_block(const InputBlock& block) {
    const std::optional<TwinLocation> twin = locate_twin(block);
    const bool has_copy = options_.copy && is_checkpoint_ && is_copy_complete_;
    pending_bytes_ += block.bytes.size();
    pending_blocks_.push_back(
        {block.offset,
         start_job(hashing_pool_,
                   [this, bytes = block.bytes] { return hasher_->hash_block(bytes.get_view()); }),
         start_job(encoding_pool_,
                   [this, block, twin, has_copy] { return process_block(block, twin, has_copy); })});
  }

  std::optional<TwinLocation> locate_twin(const InputBlock& block) {
    if (!block.twin_offset || (!options_.copy && !sink_.read_range)) return std::nullopt;
    while (!pending_blocks_.empty() && pending_blocks_.front().offset <= *block.twin_offset)
      emit_oldest_block();
    const auto entry = std::ranges::lower_bound(file_.index, *block.twin_offset, {}, &IndexedBlock::offset);
    if (entry == file_.index.end()) return std::nullopt;
    return TwinLocation{*entry,
                        entry + 1 == file_.index.end() ? indexed_payload_bytes_ : entry[1].payload_offset};
  }

  void emit_oldest_block() {
    IndexedPart states = pending_blocks_.front().hashing.get();
    auto [block, entry, saved_bytes] = pending_blocks_.front().encoding.get();
    pending_blocks_.pop_front();
    for (const auto& [offset, state] : states.states) file_.slice_states.add_state(offset, state);
    if (block.header.method == BlockMethod::kZstd) file_.zstd_body_bytes += block.body.size();
    pending_bytes_ -= entry.size_bytes;
    file_.uses_base |= uses_base(block.header.method);
    file_.saved_bytes += saved_bytes;
    entry.payload_offset = payload_bytes_;
    append_payload(encode_block_header(block.header));
    append_payload(block.body);
    part_index_.add_block(block.header, {entry.payload_offset, payload_bytes_}, std::move(states));
    if (file_.index.size() >= kMaximumIndexedBlockCount) return;
    file_.index.push_back(std::move(entry));
    indexed_payload_bytes_ = payload_bytes_;
  }

  std::size_t get_pending_limit_bytes() const {
    const int bzip3_block_count = options_.other_method == BlockMethod::kBzip3 ? options_.thread_count : 0;
    return std::max(kMaximumPendingBytes, bzip3_block_count * kMaximumBzip3BlockBytes);
  }

  void append_payload(ByteView bytes) {
    sink_.append_bytes(bytes);
    payload_bytes_ += bytes.size();
  }

  // The methods below run on the encoding threads.

  ProcessedBlock process_block(const InputBlock& block, const std::optional<TwinLocation>& twin,
                               bool has_copy) const {
    const ByteView bytes = block.bytes.get_view();
    if (has_copy) options_.copy->write_range(block.offset, bytes);
    const BaseRange base = block.matched_base ? *block.matched_base : read_base(block);
    const BlockReferences references{base.bytes, twin ? read_twin(*twin, has_copy) : Buffer()};
    EncodedBlock encoded = encode_block(block, references, options_.other_method);
    BlockHeader& header = encoded.header;
    try {
      header.crc = verify_block(encoded, references, bytes);
    } catch (const Error& error) {
      spdlog::error("the block at offset {} is sent uncompressed, because it failed verification: {}",
                    block.offset, error.what());
      const std::uint32_t size_bytes = bytes.size();
      encoded = {{BlockMethod::kRaw, size_bytes, compute_crc32c(bytes), size_bytes},
                 Bytes(bytes.begin(), bytes.end())};
    }
    ProcessedBlock result{.entry = create_index_entry(block, header.crc)};
    if (uses_twin(header.method)) header.reference_offset = twin->entry.payload_offset;
    if (uses_base(header.method)) {
      header.reference_offset = base.offset;
      header.base_crc =
          block.matched_base ? compute_crc32c(base.bytes.get_view()) : find_base_entry(block)->crc;
      result.saved_bytes = subtract_saturating(estimate_standalone_bytes(block), header.body_bytes);
    }
    result.encoded = std::move(encoded);
    return result;
  }

  const IndexedBlock* find_base_entry(const InputBlock& block) const {
    const auto entry = base_entries_.find(block.key);
    if (entry == base_entries_.end() || block.bytes.size() > kMaximumBlockBytes) return nullptr;
    return entry->second->size_bytes == block.bytes.size() ? entry->second : nullptr;
  }

  BaseRange read_base(const InputBlock& block) const {
    const IndexedBlock* entry = find_base_entry(block);
    if (entry == nullptr || !is_worth_reading(block, *entry)) return {};
    return {entry->offset, read_if_intact(options_.base->read_range, *entry)};
  }

  bool is_worth_reading(const InputBlock& block, const IndexedBlock& base_entry) const {
    if (!options_.base->has_cheap_partial_reads || !block.type ||
        block.bytes.size() < 4 * count_trial_bytes(block))
      return true;
    const Buffer start = Buffer::allocate(count_trial_bytes(block));
    try {
      options_.base->read_range(base_entry.offset, start.get_view());
    } catch (const Error&) {
      return false;
    }
    return may_gain_from_base(block, start.get_view());
  }

  // Reading the copy is faster than decoding the twin again.
  Buffer read_twin(const TwinLocation& twin, bool has_copy) const {
    Buffer bytes = has_copy ? read_if_intact(options_.copy->read_range, twin.entry) : Buffer();
    if (!bytes.empty() || !sink_.read_range) return bytes;
    const Buffer encoded = Buffer::allocate(twin.payload_end - twin.entry.payload_offset);
    const auto read_encoded = [&](std::uint64_t offset, MutableByteView part) {
      std::copy_n(encoded.data() + offset, part.size(), part.data());
    };
    try {
      sink_.read_range(twin.entry.payload_offset, encoded.get_view());
      return decode_block_at(0, describe_sources(encoded.size(), read_encoded));
    } catch (const Error&) {
      return {};
    }
  }

  DecodingSources describe_sources(std::uint64_t payload_bytes, const RangeReader& read_payload) const {
    if (base_entries_.empty()) return {payload_bytes, read_payload};
    const IndexedBlock& last = options_.base->index.back();
    return {payload_bytes, read_payload, last.offset + last.size_bytes, options_.base->read_range};
  }

  const PayloadSink& sink_;
  const EncoderOptions options_;
  std::unordered_map<std::uint64_t, const IndexedBlock*> base_entries_;  // By key.
  BlockReader reader_;
  EncodedFile file_;
  std::uint64_t found_float_bytes_ = 0;
  bool is_checkpoint_ = false;
  bool is_copy_complete_ = true;
  std::uint64_t indexed_payload_bytes_ = 0;
  std::uint64_t payload_bytes_ = 0;
  std::optional<BlockHasher> hasher_;  // Absent during the verbatim prefix.
  PartIndexBuilder part_index_;
  std::deque<PendingBlock> pending_blocks_;
  std::size_t pending_bytes_ = 0;
  // Last, because their destructors wait for the running jobs.
  std::optional<WorkerPool> hashing_pool_;
  std::optional<WorkerPool> encoding_pool_;
};

}  // namespace

EncodedFile encode_file(const ByteSource& source, const PayloadSink& sink, EncoderOptions options) {
  return PayloadEncoder(source, sink, std::move(options)).encode_blocks();
}

void describe_payload(Content& content, const EncodedFile& file, std::uint64_t payload_bytes,
                      const Sha256Digest& payload_sha256) {
  content.size_bytes = file.size_bytes;
  content.sha256 = file.sha256.value_or(payload_sha256);
  content.compression = file.sha256 ? Compression::kBlocks : Compression::kNone;
  content.payload_bytes = payload_bytes;
  content.payload_sha256 = payload_sha256;
  content.verbatim_bytes = file.sha256 ? file.verbatim_bytes : 0;
  if (!file.uses_base) content.base.reset();
}

int count_encoder_threads() { return std::min(count_usable_cores(), kMaximumThreadCount); }

RangeReader create_range_reader(std::shared_ptr<File> file) {
  return [file = std::move(file)](std::uint64_t offset, MutableByteView bytes) {
    if (file->read_at(offset, bytes) != bytes.size())
      throw Error(ErrorCode::kMalformedData, "the file ends before offset {}", offset + bytes.size());
  };
}

}  // namespace obt
