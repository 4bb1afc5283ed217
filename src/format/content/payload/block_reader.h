// Cuts a file into the blocks that are encoded, so that each holds part of one tensor or of none.
#pragma once

#include <unordered_map>

#include "format/content/containers/container_parser.h"
#include "format/content/payload/float_run_cutter.h"

namespace obt {

// Bounds the encoder's tables. Later blocks, from about 256 GiB, serve as neither twins nor bases.
inline constexpr std::size_t kMaximumIndexedBlockCount = 1 << 18;
inline constexpr std::size_t kByteBlockBytes = kMebibyte;
// A file of an unknown format is a checkpoint only if this share of it is floats.
inline constexpr std::uint64_t kFoundFloatShareDivisor = 8;

struct InputBlock {
  std::uint64_t offset = 0;
  Buffer bytes;
  std::uint64_t key = 0;  // Equal for the same part of the same tensor in successive checkpoints.
  bool is_tensor = false;
  std::optional<FloatType> type;
  std::size_t column_count = 0;
  // A guess, from the first elements. The twin has no twin itself.
  std::optional<std::uint64_t> twin_offset;
  FloatType twin_type = FloatType::kBf16;
  // Present for floats that no container describes, whose key means nothing. Its bytes may be empty.
  std::optional<BaseRange> matched_base;
};

IndexedBlock create_index_entry(const InputBlock& block, std::uint32_t crc);

class BlockReader {
 public:
  // other_block_bytes is the size of the blocks outside tensors. `base` is null, or outlives the reader.
  BlockReader(ByteSource source, std::size_t other_block_bytes, const EncodingBase* base = nullptr,
              std::string file_name = "")
      : input_(std::move(source)),
        parser_(input_, std::move(file_name)),
        other_block_bytes_(other_block_bytes),
        cutter_(base) {}

  bool is_at_end() { return input_.is_at_end(); }
  InputBlock read_block();  // Requires !is_at_end().
  const std::string& get_notice() const { return parser_.get_notice(); }

 private:
  struct Twin {
    std::uint64_t offset = 0;
    FloatType type = FloatType::kBf16;
    std::uint32_t element_count = 0;
  };

  void start_region_if_due();
  InputBlock read_other_block();
  bool return_float_run(ByteView bytes);
  InputBlock read_tensor_block();
  InputBlock read_found_block(FoundMatrix matrix);
  std::size_t match_twin(InputBlock& block, std::size_t element_count);

  InputStream input_;
  ContainerParser parser_;
  const std::size_t other_block_bytes_;
  FloatRunCutter cutter_;
  std::uint64_t search_start_ = 0;  // The offset after the last run of floats.
  // Found floats earn it, and each run spends some. Records with short arrays would otherwise be cut into
  // blocks that are slow and compress badly.
  std::int64_t search_credit_bytes_ = kMebibyte;
  Region region_;
  std::uint64_t unread_bytes_ = 0;  // Of region_.
  std::uint64_t tensor_key_ = 0;
  std::unordered_map<std::uint64_t, std::uint32_t> occurrence_counts_;  // By a tensor's name and size.
  std::unordered_map<std::uint64_t, Twin> twins_;                       // By fingerprint.
  std::optional<std::uint64_t> last_twin_offset_;
};

}  // namespace obt
