// Prepares a stored file for the encoder: as its input, or as its base.
#pragma once

#include "format/content/payload/payload_encoder.h"

namespace obt {

// Reads the file from its start, with read_ahead_count concurrent reads. 0: only on the caller's thread.
ByteSource create_range_source(RangeReader read_range, std::uint64_t size_bytes, int read_ahead_count);

// Returns the index that encode_file() would, without payload offsets. Throws kMalformedData unless the file
// has `sha256`.
std::vector<IndexedBlock> index_file(const ByteSource& source, const Sha256Digest& sha256);

}  // namespace obt
