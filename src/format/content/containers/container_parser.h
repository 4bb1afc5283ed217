// Divides a stream into tensors and other regions, in one pass. It knows safetensors files, torch.save
// archives, PyTorch DCP files (which are concatenated torch.save archives), and tar archives of these.
#pragma once

#include <deque>
#include <map>

#include "format/content/containers/hidden_tensors.h"
#include "format/content/containers/input_stream.h"
#include "format/content/containers/tensor.h"

namespace obt {

struct Region {
  std::uint64_t size_bytes = 0;  // Positive. It may extend beyond the end of the stream.
  std::optional<Tensor> tensor;
  bool is_unknown = false;  // No container describes it, so it may hold floats.
};

class ContainerParser {
 public:
  // file_name is only for the notice.
  explicit ContainerParser(InputStream& input, std::string file_name = "")
      : input_(input), file_name_(std::move(file_name)) {}

  // The region at the stream's position. The caller reads all of it before the next call.
  Region parse_region();
  const std::string& get_notice() const { return hidden_tensors_.get_notice(); }

 private:
  enum class State { kFileStart, kTorchArchive, kLegacyTorchFile, kFileRemainder };

  Region parse_file_region();
  void parse_file_start();
  void queue_legacy_torch_header();
  std::optional<Region> parse_legacy_storage();
  std::optional<Region> parse_tar_header(std::size_t padding_bytes);
  void queue_safetensors_regions();
  std::optional<Region> parse_zip_entry();
  Region skip_to_zip_entry();

  InputStream& input_;
  State state_ = State::kFileStart;
  std::string file_name_;
  HiddenTensorDetector hidden_tensors_;
  std::uint64_t file_end_ = UINT64_MAX;  // The end of the current tar member.
  std::deque<Region> queued_regions_;
  std::map<std::string, Tensor> storages_;  // Of the current torch.save archive.
};

}  // namespace obt
