#include "programs/lab/content_generator.h"

#include <cstring>

#include "base/platform/posix_file_system.h"
#include "format/content/payload/payload_encoder.h"

namespace obt {
namespace {

constexpr std::size_t kBlockBytes = 512;
constexpr std::size_t kBlockWords = kBlockBytes / sizeof(std::uint64_t);
constexpr std::uint64_t kCheckpointHeaderBytes = 8 * kBlockBytes;
constexpr std::uint64_t kFrozenTensorBytes = 16 * kKibibyte;

void fill_random_block(std::uint64_t seed, std::uint64_t block_index, std::uint8_t* block) {
  for (std::size_t index = 0; index < kBlockWords; ++index) {
    const std::uint64_t word = compute_split_mix(seed, block_index * kBlockWords + index);
    std::memcpy(block + index * sizeof word, &word, sizeof word);
  }
}

// Lowercase words from a vocabulary of 2,048, with roughly Zipf-distributed frequencies.
void fill_text_block(std::uint64_t seed, std::uint64_t block_index, std::uint8_t* block) {
  SplitMix64 random(compute_split_mix(seed, block_index));
  std::memset(block, ' ', kBlockBytes);
  for (std::size_t offset = 0; offset < kBlockBytes; ++offset) {
    const std::uint64_t draw = random.draw_integer();
    const std::uint64_t rank = (draw >> 32) % (std::uint64_t{2} << (draw % 11));
    std::uint64_t letters = compute_split_mix(0, rank);
    for (const std::size_t end = std::min(kBlockBytes, offset + 3 + (letters >> 61)); offset < end;
         ++offset) {
      block[offset] = 'a' + letters % 26;
      letters /= 26;
    }
  }
}

// A safetensors header. The tensors double in size, so that files of different sizes share their first ones.
std::string format_checkpoint_header(std::uint64_t size_bytes) {
  const std::uint64_t data_bytes = size_bytes - std::min(size_bytes, kCheckpointHeaderBytes);
  std::string json = R"({"__metadata__":{})";
  for (std::uint64_t begin = 0, end = 0; begin + 1 < data_bytes; begin = end) {
    end = std::min(2 * begin + kFrozenTensorBytes, data_bytes / 2 * 2);
    json += fmt::format(R"(,"{}":{{"dtype":"BF16","shape":[{}],"data_offsets":[{},{}]}})", begin,
                        (end - begin) / 2, begin, end);
  }
  constexpr std::uint64_t kJsonBytes = kCheckpointHeaderBytes - sizeof kJsonBytes;
  const auto size_field = std::bit_cast<std::array<std::uint8_t, sizeof kJsonBytes>>(kJsonBytes);
  return fmt::format("{}{:{}}", as_text(size_field), json + "}", kJsonBytes);
}

// bf16 weights with 11 random bits. The lowest 3 come from step_seed, and the others from stream_seed.
void fill_weight_block(std::uint64_t stream_seed, std::uint64_t step_seed, std::uint64_t block_index,
                       std::uint8_t* block) {
  constexpr std::uint64_t kEachWeight = 0x0001'0001'0001'0001;
  for (std::size_t index = 0; index < kBlockWords; ++index) {
    const std::uint64_t word_index = block_index * kBlockWords + index;
    const std::uint64_t word = 0x3c00 * kEachWeight |
                               (compute_split_mix(stream_seed, word_index) & 0x83f8 * kEachWeight) |
                               (compute_split_mix(step_seed, word_index) & 7 * kEachWeight);
    std::memcpy(block + index * sizeof word, &word, sizeof word);
  }
}

}  // namespace

ContentGenerator::ContentGenerator(const Scenario& scenario, std::size_t transfer_index) {
  const std::vector<ScenarioTransfer>& rows = scenario.transfers;
  if (const std::string& object = rows.at(transfer_index).object; !object.empty())
    transfer_index = std::ranges::find(rows, object, &ScenarioTransfer::object) - rows.begin();
  const ScenarioTransfer& row = rows[transfer_index];
  seed_ = compute_split_mix(scenario.seed, transfer_index);
  stream_seed_ = compute_split_mix(~scenario.seed, compute_crc32c(as_bytes(row.stream)));
  size_bytes_ = row.size_bytes;
  kind_ = row.content;
  if (!row.file.empty()) file_ = PosixFileSystem().open_file(row.file, OpenMode::kRead, CacheMode::kBuffered);
}

ByteSource ContentGenerator::create_source() const {
  return [*this, offset = std::uint64_t{0}](MutableByteView buffer) mutable {
    const std::size_t size = std::min(buffer.size(), size_bytes_ - offset);
    fill_bytes(std::exchange(offset, offset + size), buffer.first(size));
    return size;
  };
}

void ContentGenerator::fill_bytes(std::uint64_t offset, MutableByteView bytes) const {
  if (file_) return create_range_reader(file_)(offset, bytes);
  while (!bytes.empty()) {
    const std::size_t block_offset = offset % kBlockBytes;
    const std::size_t size = std::min(bytes.size(), kBlockBytes - block_offset);
    if (size == kBlockBytes) {
      fill_block(offset / kBlockBytes, bytes.data());
    } else {
      std::array<std::uint8_t, kBlockBytes> block;
      fill_block(offset / kBlockBytes, block.data());
      std::memcpy(bytes.data(), block.data() + block_offset, size);
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void ContentGenerator::stream_bytes(const std::function<void(ByteView)>& sink) const {
  Bytes chunk;
  for (std::uint64_t offset = 0; offset < size_bytes_; offset += chunk.size()) {
    chunk.resize(std::min(size_bytes_ - offset, 256 * kKibibyte));
    fill_bytes(offset, chunk);
    sink(chunk);
  }
}

void ContentGenerator::fill_block(std::uint64_t block_index, std::uint8_t* block) const {
  const std::uint64_t offset = block_index * kBlockBytes;
  if (kind_ == ContentKind::kText) {
    fill_text_block(seed_, block_index, block);
  } else if (kind_ == ContentKind::kRandom || size_bytes_ < 2 * kFrozenTensorBytes) {
    fill_random_block(seed_, block_index, block);
  } else if (offset < kCheckpointHeaderBytes) {
    std::memcpy(block, &format_checkpoint_header(size_bytes_)[offset], kBlockBytes);
  } else {
    const bool is_frozen = offset < kCheckpointHeaderBytes + kFrozenTensorBytes;
    fill_weight_block(stream_seed_, is_frozen ? stream_seed_ : seed_, block_index, block);
  }
}

}  // namespace obt
