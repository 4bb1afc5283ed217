// Encodes and decodes whole files in memory.
#pragma once

#include "content/containers/input_stream.h"
#include "content/payload/payload_decoder.h"
#include "content/payload/payload_encoder.h"

namespace obt {

struct MemoryPayload {
  Bytes bytes;
  EncodedFile file;
};

inline RangeReader create_memory_reader(ByteView source) {
  return [source](std::uint64_t offset, MutableByteView bytes) {
    if (offset + bytes.size() > source.size()) throw Error(ErrorCode::kMalformedData, "read past the end");
    std::copy_n(source.data() + offset, bytes.size(), bytes.data());
  };
}

// The file serves as its own copy.
inline MemoryPayload encode_in_memory(ByteView file, EncoderOptions options = {}) {
  MemoryPayload payload;
  payload.bytes.reserve(file.size());
  if (!options.copy) options.copy = {[](std::uint64_t, ByteView) {}, create_memory_reader(file)};
  const PayloadSink sink{
      [&](ByteView bytes) { payload.bytes.insert(payload.bytes.end(), bytes.begin(), bytes.end()); },
      [&] {
        Sha256Hasher hasher;
        hasher.append_bytes(payload.bytes);
        return hasher;
      }};
  payload.file = encode_file(create_memory_source(file), sink, std::move(options));
  return payload;
}

inline EncodingBase create_memory_base(ByteView base) {
  return {encode_in_memory(base).file.index, create_memory_reader(base)};
}

inline Bytes decode_in_memory(const MemoryPayload& payload, ByteView base = {}) {
  InputStream decoded(create_decoding_source(
      payload.file.verbatim_bytes,
      {payload.bytes.size(), create_memory_reader(payload.bytes), base.size(), create_memory_reader(base)}));
  Bytes file(payload.file.size_bytes + 1);
  file.resize(decoded.read_bytes(file));
  return file;
}

}  // namespace obt
