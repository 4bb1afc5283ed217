// Turns a file into a payload in one pass, in parallel and in bounded memory. Every block is decoded again
// and compared with the bytes that were hashed.
#pragma once

#include "format/content/bulk_file.h"
#include "format/content/payload/block_index.h"
#include "format/manifest/file_slices.h"
#include "format/manifest/hash_chain.h"
#include "format/manifest/manifest.h"

namespace obt {

// Where the encoder keeps the bytes of a file that turns out to have float tensors. Both are thread-safe. A
// write that fails must not throw: it costs only the ratio.
struct FileCopy {
  std::function<void(std::uint64_t offset, ByteView bytes)> write_range;
  RangeReader read_range;
};

struct EncoderOptions {
  BlockMethod other_method = BlockMethod::kZstd;  // For data outside tensors.
  int thread_count = 0;                           // 0: only the caller's thread.
  std::optional<EncodingBase> base;
  std::optional<FileCopy> copy;  // Needs PayloadSink::read_range, to get the bytes before the first tensor.
  std::string file_name;         // For EncodedFile::notice.
};

struct PayloadSink {
  ByteSink append_bytes;
  // The hasher of the payload so far. While the payload equals the file, it spares a second SHA-256.
  std::function<Sha256Hasher()> copy_hasher;
  RangeReader read_range;  // Of appended bytes. Without it or a copy, no block has a twin.
};

struct EncodedFile {
  std::uint64_t size_bytes = 0;
  std::uint64_t verbatim_bytes = 0;    // The payload starts with this much of the file, and then has blocks.
  std::optional<Sha256Digest> sha256;  // Absent if the payload is the file.
  SliceStates slice_states;            // Those after verbatim_bytes.
  bool uses_base = false;
  std::uint64_t zstd_body_bytes = 0;
  std::vector<IndexedBlock> index;  // Empty unless the file can be a base.
  std::uint64_t saved_bytes = 0;    // An estimate of how much larger the payload would be without the base.
  std::string notice;               // For the user, if the file's own compression hides its tensors.
};

// Rethrows the exceptions of `source` and `sink`, which it calls on the caller's thread only, except for
// sink.read_range.
EncodedFile encode_file(const ByteSource& source, const PayloadSink& sink, EncoderOptions options);

// Sets the sizes, hashes and compression, and clears a base that was not used.
void describe_payload(Content& content, const EncodedFile& file, std::uint64_t payload_bytes,
                      const Sha256Digest& payload_sha256);
int count_encoder_threads();  // More would wait for the file's SHA-256.

// Throws kMalformedData for a range beyond the end of the file.
RangeReader create_range_reader(std::shared_ptr<File> file);

}  // namespace obt
