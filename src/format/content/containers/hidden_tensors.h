// Recognizes checkpoints whose own compression hides their tensors from the encoder.
#pragma once

#include <string>

#include "base/core/bytes.h"

namespace obt {

class HiddenTensorDetector {
 public:
  static constexpr std::size_t kInspectedBytes = 16384;

  // Takes each file of an upload in order, with its first kInspectedBytes.
  void inspect_file(std::string_view name, ByteView start);
  // The cause and the remedy for the first such file, or empty.
  const std::string& get_notice() const { return notice_; }

 private:
  std::string_view find_remedy(std::string_view name, std::string_view start) const;

  bool has_zarr_metadata_ = false;
  std::string notice_;
};

}  // namespace obt
