// Encodes one block by the method that suits it, and decodes any block.
#pragma once

#include "content/payload/block_reader.h"

namespace obt {

// Decoded bytes. Each is empty if it is unavailable.
struct BlockReferences {
  Buffer base;  // Has the size of the block.
  Buffer twin;
};

// other_method, kZstd or kBzip3, is for data outside tensors. The caller fills in the header's fields for the
// reference that the method uses. `crc` is that of the block.
EncodedBlock encode_block(const InputBlock& block, std::uint32_t crc, const BlockReferences& references,
                          BlockMethod other_method);
// Any block with a valid header is safe. Throws kMalformedData unless the result has the header's CRC.
Buffer decode_block(const EncodedBlock& block, const BlockReferences& references);
// The same, into header.size_bytes of `output`. It and the references are aligned for their elements.
void decode_block(const BlockHeader& header, ByteView body, const BlockReferences& references,
                  MutableByteView output);

}  // namespace obt
