// Finds the storages that the pickle of a torch.save archive describes. It only tokenizes: it builds no
// object and executes nothing.
#pragma once

#include <map>

#include "content/containers/input_stream.h"
#include "content/containers/tensor.h"

namespace obt {

struct PickleScan {
  std::map<std::string, Tensor> storages;  // By key. Those before the first invalid opcode, if there is one.
  std::size_t end_distance = 0;
};

// The pickle starts `distance` bytes after the stream's position, which does not change.
PickleScan scan_pickle(InputStream& input, std::size_t distance);

}  // namespace obt
