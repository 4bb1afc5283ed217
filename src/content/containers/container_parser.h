// Divides a stream into tensors and other regions, in one pass. It knows safetensors files, torch.save
// archives, PyTorch DCP files (which are concatenated torch.save archives), and tar archives of these.
#pragma once

#include <deque>
#include <map>

#include "content/containers/input_stream.h"
#include "content/containers/tensor.h"

namespace obt {

struct Region {
  std::uint64_t size_bytes = 0;  // Positive. It may extend beyond the end of the stream.
  std::optional<Tensor> tensor;
};

class ContainerParser {
 public:
  explicit ContainerParser(InputStream& input) : input_(input) {}

  // The region at the stream's position. The caller reads all of it before the next call.
  Region parse_region();
  bool has_found_container() const { return has_found_container_; }

 private:
  enum class State { kFileStart, kTorchArchive, kFileRemainder };

  Region parse_file_region();
  std::optional<Region> parse_tar_header(std::size_t padding_bytes);
  void queue_safetensors_regions();
  std::optional<Region> parse_zip_entry();
  Region skip_to_zip_entry();

  InputStream& input_;
  State state_ = State::kFileStart;
  bool has_found_container_ = false;
  std::uint64_t file_end_ = UINT64_MAX;  // The end of the current tar member.
  std::deque<Region> queued_regions_;
  std::map<std::string, Tensor> storages_;  // Of the current torch.save archive.
};

}  // namespace obt
