// The content of a scenario's files, generated or read on demand at any offset.
#pragma once

#include <functional>

#include "programs/lab/scenario.h"

namespace obt {

class ContentGenerator {
 public:
  ContentGenerator(const Scenario& scenario, std::size_t transfer_index);

  void fill_bytes(std::uint64_t offset, MutableByteView bytes) const;
  void stream_bytes(const std::function<void(ByteView)>& sink) const;  // The whole file, in order.
  ByteSource create_source() const;

 private:
  void fill_block(std::uint64_t block_index, std::uint8_t* block) const;

  std::uint64_t seed_;
  std::uint64_t stream_seed_;
  std::uint64_t size_bytes_;
  ContentKind kind_;
  std::shared_ptr<File> file_;  // Null unless the row names a file.
};

}  // namespace obt
