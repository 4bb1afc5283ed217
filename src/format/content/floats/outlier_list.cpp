#include "format/content/floats/outlier_list.h"

namespace obt {
namespace {

int select_gap_order(std::size_t element_count, std::size_t outlier_count) {
  return static_cast<int>(std::bit_width(element_count / (outlier_count + 1) / 4));
}

}  // namespace

void write_outliers(BitWriter& writer, std::span<const std::uint32_t> indexes, ByteView elements,
                    std::size_t element_bytes) {
  writer.write_golomb(indexes.size());
  const int order = select_gap_order(elements.size() / element_bytes, indexes.size());
  std::uint32_t next_index = 0;
  for (const std::uint32_t index : indexes) {
    std::uint32_t element = 0;
    std::memcpy(&element, &elements[index * element_bytes], element_bytes);
    writer.write_golomb(index - next_index, order);
    writer.write_bits(element, 8 * element_bytes);
    next_index = index + 1;
  }
}

OutlierList::OutlierList(BitReader& reader, std::size_t element_count, std::size_t element_bytes)
    : element_bytes_(element_bytes) {
  const std::size_t outlier_count = reader.read_golomb(element_count);
  const int order = select_gap_order(element_count, outlier_count);
  for (std::uint32_t index = 0; outliers_.size() < outlier_count; ++index) {
    index += reader.read_golomb(element_count - index - (outlier_count - outliers_.size()), order);
    outliers_.push_back({index, reader.read_bits(8 * element_bytes)});
  }
}

void OutlierList::overwrite_elements(std::size_t offset, MutableByteView elements) {
  for (; applied_count_ < outliers_.size(); ++applied_count_) {
    const Outlier& outlier = outliers_[applied_count_];
    const std::size_t distance = outlier.index * element_bytes_ - offset;
    if (distance >= elements.size()) return;
    std::memcpy(&elements[distance], &outlier.element, element_bytes_);
  }
}

}  // namespace obt
