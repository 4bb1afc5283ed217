// A systematic Cauchy Reed-Solomon code over GF(2^8): any source_count symbols of a block recover the rest.
#pragma once

#include <map>

#include "base/core/bytes.h"

namespace obt {

inline constexpr std::size_t kMaximumBlockSymbols = 255;  // Source and repair symbols together.

// Preparing the coefficients takes longer than encoding a block, so blocks of one shape share an instance.
class ErasureCode {
 public:
  ErasureCode(std::size_t source_count, std::size_t repair_count);

  bool has_shape(std::size_t source_count, std::size_t repair_count) const {
    return source_count == source_count_ && repair_count == repair_count_;
  }
  // `sources` holds the source symbols one after another, and so does the result for the repair symbols.
  Bytes encode_repair_symbols(ByteView sources) const;

 private:
  std::size_t source_count_;
  std::size_t repair_count_;
  Bytes tables_;
};

// Fills in the symbols of `sources` at missing_indexes. `repairs` maps rows to repair symbols of
// symbol_bytes; it needs at least as many as are missing, and each row plus the source count must be below
// 256.
void recover_source_symbols(MutableByteView sources, std::size_t symbol_bytes,
                            const std::vector<std::size_t>& missing_indexes,
                            const std::map<std::size_t, Bytes>& repairs);

}  // namespace obt
