// Elements that a model cannot represent. They are stored verbatim and overwrite the model's output.
#pragma once

#include "format/content/floats/bit_stream.h"

namespace obt {

// `indexes` ascend.
void write_outliers(BitWriter& writer, std::span<const std::uint32_t> indexes, ByteView elements,
                    std::size_t element_bytes);

class OutlierList {
 public:
  OutlierList(BitReader& reader, std::size_t element_count, std::size_t element_bytes);
  // Takes successive parts of the block. `elements` start at its byte `offset`.
  void overwrite_elements(std::size_t offset, MutableByteView elements);

 private:
  struct Outlier {
    std::uint32_t index = 0;
    std::uint32_t element = 0;
  };

  std::size_t element_bytes_;
  std::vector<Outlier> outliers_;
  std::size_t applied_count_ = 0;
};

}  // namespace obt
