// Finds the storages that the pickle of a torch.save archive describes. It only tokenizes: it builds no
// object and executes nothing.
#pragma once

#include <array>
#include <map>

#include "format/content/containers/input_stream.h"
#include "format/content/containers/tensor.h"

namespace obt {

// Under these keys, DeepSpeed, Accelerate and Megatron record how many ranks a job has, and its step.
inline constexpr std::array kWorldSizeKeys = {"dp_world_size",
                                              "mp_world_size",
                                              "num_processes",
                                              "num_experts",
                                              "global_steps",
                                              "tensor_model_parallel_size",
                                              "pipeline_model_parallel_size",
                                              "expert_model_parallel_size"};

struct PickleScan {
  std::map<std::string, Tensor> storages;  // By key. Those before the first invalid opcode, if there is one.
  std::size_t end_distance = 0;
  std::map<std::string, std::uint64_t> world_sizes;  // The integers that follow the keys of kWorldSizeKeys.
  bool is_complete = false;                          // The scan reached the STOP opcode.
  bool is_truncated = false;                         // The stream ended first.
};

inline constexpr std::string_view kLegacyTorchMagic = "\x8a\x0a\x6c\xfc\x9c\x46\xf9\x20\x6a\xa8\x50\x19";

// The pickle starts `distance` bytes after the stream's position, which does not change.
// It reads at most file_bytes from the stream's position.
PickleScan scan_pickle(InputStream& input, std::size_t distance, std::uint64_t file_bytes = UINT64_MAX);
// Merges the five pickles that start a torch.save file without ZIP, or those up to the first incomplete one.
PickleScan scan_legacy_torch_pickles(InputStream& input, std::uint64_t file_bytes = UINT64_MAX);

}  // namespace obt
