// The header of a safetensors file: its size in 8 bytes, then a JSON object with one member for each tensor.
#pragma once

#include <map>

#include "format/content/containers/input_stream.h"
#include "format/content/containers/tensor.h"

namespace obt {

// The tensors by their distance from the stream's position. Empty if no safetensors file starts there,
// or if its header would exceed file_bytes.
std::map<std::uint64_t, Tensor> peek_safetensors_header(InputStream& input, std::uint64_t file_bytes);

}  // namespace obt
