#include "content/payload/payload_encoder.h"

#include <spdlog/spdlog.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include "content/payload/block_codec.h"
#include "content/payload/byte_codecs.h"
#include "content/payload/part_index_builder.h"
#include "core/parallel_jobs.h"

namespace obt {
namespace {

constexpr std::size_t kMinimumEncodedFileBytes = 2 * kKibibyte;
constexpr std::size_t kMaximumPendingBytes = 48 * kMebibyte;
constexpr std::size_t kMaximumPendingBlockCount = 512;
constexpr int kMaximumThreadCount = 8;

class PayloadEncoder {
 public:
  PayloadEncoder(const ByteSource& source, const PayloadSink& sink, EncoderOptions options)
      : sink_(sink),
        options_(std::move(options)),
        reader_(source,
                options_.other_method == BlockMethod::kBzip3 ? kMaximumBzip3BlockBytes : kByteBlockBytes) {
    if (options_.base) std::ranges::sort(options_.base->index, {}, &IndexedBlock::key);
  }

  EncodedFile encode_blocks() {
    bool has_tensors = false;
    while (!reader_.is_at_end()) {
      const InputBlock block = reader_.read_block();
      file_.size_bytes += block.bytes.size();
      if (file_.size_bytes > kMaximumPayloadBytes)
        throw Error(ErrorCode::kInvalidArgument, "the file exceeds the limit of {} bytes",
                    kMaximumPayloadBytes);
      part_index_.scan_file_bytes(block.bytes.get_view());
      has_tensors |= block.type.has_value();
      if (!hasher_ && can_stay_verbatim(block)) {
        append_payload(block.bytes.get_view());
        file_.verbatim_bytes = payload_bytes_;
        continue;
      }
      if (!hasher_) end_verbatim_prefix();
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
    if (!has_tensors) file_.index.clear();
    return std::move(file_);
  }

 private:
  struct PendingBlock {
    IndexedBlock entry;
    std::future<IndexedPart> hashing;
    std::future<EncodedBlock> encoding;
  };

  bool can_stay_verbatim(const InputBlock& block) {
    if (block.is_tensor) return false;
    if (block.bytes.size() < kByteBlockBytes) {
      if (!reader_.is_at_end()) return false;  // A tensor follows.
      if (block.offset > 0 || block.bytes.size() < kMinimumEncodedFileBytes) return true;
    }
    return !is_compressible(block.bytes.get_view());
  }

  void end_verbatim_prefix() {
    hasher_.emplace(payload_bytes_ == 0 ? Sha256Hasher() : sink_.copy_hasher(), payload_bytes_);
    is_indexed_ = payload_bytes_ == 0 && reader_.has_found_container();
    if (!is_indexed_) options_.copy.reset();
    if (options_.thread_count == 0 || reader_.is_at_end()) return;
    hashing_pool_.emplace(1);
    encoding_pool_.emplace(options_.thread_count);
  }

  template <typename Job, typename Result = std::invoke_result_t<Job>>
  static std::future<Result> start_job(std::optional<asio::thread_pool>& pool, Job job) {
    if (!pool) return std::async(std::launch::deferred, std::move(job));
    return asio::post(*pool, std::packaged_task<Result()>(std::move(job)));
  }

  void submit_block(const InputBlock& block) {
    const std::optional<IndexedBlock> twin = locate_twin(block);
    pending_bytes_ += block.bytes.size();
    pending_blocks_.push_back(
        {{block.key, block.offset, static_cast<std::uint32_t>(block.bytes.size())},
         start_job(hashing_pool_,
                   [this, bytes = block.bytes] { return hasher_->hash_block(bytes.get_view()); }),
         start_job(encoding_pool_, [this, block, twin] { return process_block(block, twin); })});
  }

  std::optional<IndexedBlock> locate_twin(const InputBlock& block) {
    if (!block.twin_offset || !options_.copy) return std::nullopt;
    while (!pending_blocks_.empty() && pending_blocks_.front().entry.offset <= *block.twin_offset)
      emit_oldest_block();
    const auto entry = std::ranges::lower_bound(file_.index, *block.twin_offset, {}, &IndexedBlock::offset);
    if (entry == file_.index.end()) return std::nullopt;
    return *entry;
  }

  void emit_oldest_block() {
    PendingBlock& pending = pending_blocks_.front();
    IndexedPart states = pending.hashing.get();
    const EncodedBlock block = pending.encoding.get();
    pending.entry.crc = block.header.crc;
    pending.entry.payload_offset = payload_bytes_;
    if (is_indexed_ && file_.index.size() < kMaximumIndexedBlockCount) file_.index.push_back(pending.entry);
    pending_bytes_ -= pending.entry.size_bytes;
    pending_blocks_.pop_front();
    if (block.header.method == BlockMethod::kZstd) file_.zstd_body_bytes += block.body.size();
    file_.uses_base |= uses_base(block.header.method);
    const std::uint64_t payload_offset = payload_bytes_;
    append_payload(encode_block_header(block.header));
    append_payload(block.body);
    part_index_.add_block(block.header, {payload_offset, payload_bytes_}, std::move(states));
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

  EncodedBlock process_block(const InputBlock& block, const std::optional<IndexedBlock>& twin) const {
    const ByteView bytes = block.bytes.get_view();
    const std::uint32_t crc = compute_crc32c(bytes);
    if (options_.copy) options_.copy->write_range(block.offset, bytes);
    const IndexedBlock* base_entry = find_base_entry(block);
    BlockReferences references;
    if (base_entry != nullptr) references.base = read_if_intact(options_.base->read_range, *base_entry);
    if (twin) references.twin = read_if_intact(options_.copy->read_range, *twin);

    EncodedBlock encoded = encode_block(block, crc, references, options_.other_method);
    if (!decodes_to(encoded, references, bytes)) {
      spdlog::error("the block at offset {} failed verification, and is sent uncompressed", block.offset);
      const std::uint32_t size_bytes = bytes.size();
      return {{BlockMethod::kRaw, size_bytes, crc, size_bytes}, Bytes(bytes.begin(), bytes.end())};
    }
    if (uses_twin(encoded.header.method)) encoded.header.reference_offset = twin->payload_offset;
    if (uses_base(encoded.header.method)) {
      encoded.header.reference_offset = base_entry->offset;
      encoded.header.base_crc = base_entry->crc;
    }
    return encoded;
  }

  const IndexedBlock* find_base_entry(const InputBlock& block) const {
    if (!options_.base || block.bytes.size() > kMaximumBlockBytes) return nullptr;
    const auto entries = std::ranges::equal_range(options_.base->index, block.key, {}, &IndexedBlock::key);
    return !entries.empty() && entries.front().size_bytes == block.bytes.size() ? &entries.front() : nullptr;
  }

  static Buffer read_if_intact(const RangeReader& read_range, const IndexedBlock& entry) {
    const Buffer buffer = Buffer::allocate(entry.size_bytes);
    try {
      read_range(entry.offset, buffer.get_view());
    } catch (const Error&) {
      return {};
    }
    return compute_crc32c(buffer.get_view()) == entry.crc ? buffer : Buffer();
  }

  static bool decodes_to(const EncodedBlock& encoded, const BlockReferences& references, ByteView expected) {
    try {
      decode_block_header(encode_value(encoded.header));
      return as_text(decode_block(encoded, references).get_view()) == as_text(expected);
    } catch (const Error&) {
      return false;
    }
  }

  const PayloadSink& sink_;
  EncoderOptions options_;
  BlockReader reader_;
  EncodedFile file_;
  bool is_indexed_ = false;
  std::uint64_t payload_bytes_ = 0;
  std::optional<BlockHasher> hasher_;  // Absent during the verbatim prefix.
  PartIndexBuilder part_index_;
  std::deque<PendingBlock> pending_blocks_;
  std::size_t pending_bytes_ = 0;
  // Last, because their destructors wait for the running jobs.
  std::optional<asio::thread_pool> hashing_pool_;
  std::optional<asio::thread_pool> encoding_pool_;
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
