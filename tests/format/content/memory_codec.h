// Encodes and decodes whole files in memory.
#pragma once

#include <mutex>

#include "format/content/containers/input_stream.h"
#include "format/content/payload/payload_decoder.h"
#include "format/content/payload/payload_encoder.h"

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

inline MemoryPayload encode_in_memory(ByteView file, EncoderOptions options = {}, bool uses_twins = true) {
  MemoryPayload payload;
  payload.bytes.reserve(file.size());
  std::mutex mutex;
  PayloadSink sink{[&](ByteView bytes) {
                     const std::scoped_lock lock(mutex);
                     payload.bytes.insert(payload.bytes.end(), bytes.begin(), bytes.end());
                   },
                   [&] {
                     Sha256Hasher hasher;
                     hasher.append_bytes(payload.bytes);
                     return hasher;
                   },
                   [&](std::uint64_t offset, MutableByteView bytes) {
                     const std::scoped_lock lock(mutex);
                     create_memory_reader(payload.bytes)(offset, bytes);
                   }};
  if (!uses_twins) sink.read_range = nullptr;
  payload.file = encode_file(create_memory_source(file), sink, std::move(options));
  return payload;
}

inline EncodingBase create_memory_base(ByteView base) {
  return {encode_in_memory(base).file.index, create_memory_reader(base), /*has_cheap_partial_reads=*/true};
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
