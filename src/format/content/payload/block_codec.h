// Encodes one block by the method that suits it, and decodes any block.
#pragma once

#include "format/content/payload/block_reader.h"

namespace obt {

// Decoded bytes. Each is empty if it is unavailable.
struct BlockReferences {
  Buffer base;  // Has the size of the block.
  Buffer twin;
  RangeReader read_base;  // For kUnwrapped, whose body names its ranges.
};

// The number of bytes at the start of a block's base that may_gain_from_base() needs.
std::size_t count_trial_bytes(const InputBlock& block);
// False if the rest of the base of this float block is not worth reading.
bool may_gain_from_base(const InputBlock& block, ByteView base_start);

// other_method, kZstd or kBzip3, is for data outside tensors. The caller fills in the header's CRC, and its
// fields for the reference that the method uses.
EncodedBlock encode_block(const InputBlock& block, const BlockReferences& references,
                          BlockMethod other_method);
// Returns the CRC of `expected`. Throws kMalformedData unless `block` decodes to it.
std::uint32_t verify_block(const EncodedBlock& block, const BlockReferences& references, ByteView expected);
// Any block with a valid header is safe. Throws kMalformedData unless the result has the header's CRC.
Buffer decode_block(const EncodedBlock& block, const BlockReferences& references);
// The same, into header.size_bytes of `output`. It and the references are aligned for their elements.
void decode_block(const BlockHeader& header, ByteView body, const BlockReferences& references,
                  MutableByteView output);

}  // namespace obt
