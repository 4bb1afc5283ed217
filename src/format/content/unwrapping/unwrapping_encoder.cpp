#include "format/content/unwrapping/unwrapping_encoder.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <future>

#include "format/content/payload/block_codec.h"
#include "format/content/payload/part_index_builder.h"
#include "format/content/unwrapping/unwrapped_block.h"

namespace obt {
namespace {

EncodedBlock encode_scanned_block(ScannedBlock block, const BaseBlocks& bases) {
  const ByteView bytes = block.bytes.get_view();
  const std::uint32_t size_bytes = bytes.size();
  EncodedBlock encoded{{BlockMethod::kUnwrapped, size_bytes, compute_crc32c(bytes)},
                       encode_unwrapped_body(std::move(block.segments), bases)};
  encoded.header.body_bytes = encoded.body.size();
  try {
    if (encoded.body.size() < size_bytes) {
      verify_block(encoded, {.read_base = create_base_block_reader(bases)}, bytes);
      return encoded;
    }
  } catch (const Error& error) {
    spdlog::error("the block at offset {} is sent uncompressed, because it failed verification: {}",
                  block.offset, error.what());
  }
  return {{BlockMethod::kRaw, size_bytes, encoded.header.crc, size_bytes}, {bytes.begin(), bytes.end()}};
}

struct PendingUnwrappedBlock {
  IndexedPart states;
  std::future<EncodedBlock> encoding;
};

}  // namespace

EncodedFile encode_unwrapped_file(const ByteSource& source, const ByteSink& sink,
                                  const UnwrappingOptions& options) {
  StreamScanner scanner(source, options.block_text_bytes);
  BlockHasher hasher(Sha256Hasher(), /*offset=*/0);
  PartIndexBuilder part_index;
  std::deque<PendingUnwrappedBlock> pending_blocks;
  EncodedFile file;
  for (std::uint64_t payload_bytes = 0; !scanner.is_at_end() || !pending_blocks.empty();) {
    if (!scanner.is_at_end() && std::ssize(pending_blocks) < std::max(options.thread_count, 1)) {
      ScannedBlock block = scanner.read_block();
      file.size_bytes += block.bytes.size();
      part_index.scan_file_bytes(block.bytes.get_view());
      IndexedPart states = hasher.hash_block(block.bytes.get_view());
      BaseBlocks bases = options.base != nullptr ? options.base->select_blocks(block) : BaseBlocks();
      file.uses_base |= !bases.empty();
      pending_blocks.push_back(
          {std::move(states), std::async(options.thread_count > 0 ? std::launch::async | std::launch::deferred
                                                                  : std::launch::deferred,
                                         encode_scanned_block, std::move(block), std::move(bases))});
      continue;
    }
    const EncodedBlock block = pending_blocks.front().encoding.get();
    const Bytes header = encode_block_header(block.header);
    sink(header);
    sink(block.body);
    const std::uint64_t begin =
        std::exchange(payload_bytes, payload_bytes + header.size() + block.body.size());
    part_index.add_block(block.header, {begin, payload_bytes}, std::move(pending_blocks.front().states));
    pending_blocks.pop_front();
  }
  file.sha256 = hasher.get_digest();
  sink(part_index.finish_index(*file.sha256));
  return file;
}

}  // namespace obt
