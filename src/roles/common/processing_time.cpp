#include "roles/common/processing_time.h"

#include "format/content/payload/block_format.h"

namespace obt {
namespace {

// The lowest rates that were measured on a loaded machine.
constexpr double kBzip3BytesPerSecond = 4e6;
constexpr double kUnwrappedTextBytesPerSecond = 3e6;
constexpr double kDirectoryCopyBytesPerSecond = 1e9 / 6;
constexpr double kS3CopyBytesPerSecond = 1e9;

constexpr std::uint64_t kUnwrappedTextFactor = 3;  // The size of a shard's text over that of its file.

}  // namespace

Duration estimate_processing_time(const ArchiveConfig& archive, const Manifest& manifest) {
  if (!manifest.content || manifest.content->compression != Compression::kBlocks) return 0s;
  const Content& content = *manifest.content;
  if (manifest.direction == Direction::kPush) {
    if (!content.can_be_base) return 0s;
    // The visible file is a copy of the base.
    return from_seconds(content.size_bytes / (archive.store.starts_with("s3://")
                                                  ? kS3CopyBytesPerSecond
                                                  : kDirectoryCopyBytesPerSecond));
  }
  if (content.payload_version >= kUnwrappingPayloadVersion)
    return from_seconds(
        std::min<std::uint64_t>(kUnwrappedTextFactor * content.size_bytes, kMaximumBzip3BlockBytes) /
        kUnwrappedTextBytesPerSecond);
  if (content.can_be_base || content.base) return 0s;
  // The manifest does not name the codec. Blocks are decoded as they arrive, each by one thread.
  return from_seconds(std::min<std::uint64_t>(content.size_bytes, kMaximumBzip3BlockBytes) /
                      kBzip3BytesPerSecond);
}

}  // namespace obt
