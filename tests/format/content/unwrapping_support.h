// Sample shards, and their unwrapped payloads in memory.
#pragma once

#include <zstd.h>

#include "base/core/split_mix.h"
#include "format/content/fixture_files.h"
#include "format/content/lz77/match_coder.h"
#include "format/content/memory_codec.h"
#include "format/content/unwrapping/unwrapping_encoder.h"

namespace obt {

inline MemoryPayload unwrap_in_memory(ByteView file, const UnwrappingOptions& options = {}) {
  MemoryPayload payload;
  payload.file = encode_unwrapped_file(
      create_memory_source(file),
      [&](ByteView bytes) { payload.bytes.insert(payload.bytes.end(), bytes.begin(), bytes.end()); },
      options);
  return payload;
}

// A line of about 1 KiB, whose words have very different frequencies.
inline std::string create_document(std::uint64_t seed) {
  std::string text;
  for (std::uint64_t index = 0; index < 150; ++index) {
    const std::uint64_t value = compute_split_mix(seed, index);
    const std::uint64_t letters = compute_split_mix(0, (value >> 8) % (1 << value % 11));
    for (std::uint64_t count = 2 + letters % 7; count > 0; --count)
      text += "etaoinshrdlucmfw"[letters >> 4 * count & 15];
    text += ' ';
  }
  return text + '\n';
}

inline std::string create_documents(std::size_t size_bytes) {
  std::string text;
  for (std::uint64_t seed = 1; text.size() < size_bytes; ++seed) text += create_document(seed);
  return text;
}

// Replaces every 20th document.
inline std::string revise_documents(std::size_t size_bytes) {
  std::string text;
  for (std::uint64_t seed = 1; text.size() < size_bytes; ++seed)
    text += create_document(seed % 20 == 0 ? ~seed : seed);
  return text;
}

inline MemoryPayload encode_delta_in_memory(ByteView file, ByteView base,
                                            std::size_t block_text_bytes = kUnwrappedTextBytes) {
  BaseSelector selector([&] { return create_memory_source(base); }, block_text_bytes);
  return unwrap_in_memory(file, {.block_text_bytes = block_text_bytes, .base = &selector});
}

// One block with the fixed code, and the matches that the preset predicts.
inline LzRun create_deflate_run(std::string_view text, std::uint32_t preset) {
  constexpr std::uint8_t kLastFixedBlock = 3;
  LzRun run{{.format = LzFormat::kDeflate,
             .blocks = {{static_cast<std::uint32_t>(text.size()), {kLastFixedBlock}}}},
            {text.begin(), text.end()}};
  run.matches = decode_matches(run.layout, run.text, {preset});
  return run;
}

// Its trailer is zero.
inline Bytes write_gzip_file(const LzRun& run) {
  Bytes file = {0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3};
  std::ranges::copy(write_run(run), std::back_inserter(file));
  file.resize(file.size() + 9);
  return file;
}

// As a program writes it that does not know the size in advance.
inline Bytes write_zstd_stream(std::string_view text, const std::map<ZSTD_cParameter, int>& parameters = {}) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  for (const auto& [parameter, value] : parameters)
    OBT_CHECK(!ZSTD_isError(ZSTD_CCtx_setParameter(context.get(), parameter, value)));
  Bytes frame(ZSTD_compressBound(text.size()));
  ZSTD_inBuffer input{text.data(), text.size(), 0};
  ZSTD_outBuffer output{frame.data(), frame.size(), 0};
  while (input.pos < input.size)
    OBT_CHECK(!ZSTD_isError(ZSTD_compressStream(context.get(), &output, &input)));
  while (ZSTD_endStream(context.get(), &output) != 0) OBT_CHECK(output.pos < output.size);
  frame.resize(output.pos);
  return frame;
}

}  // namespace obt
