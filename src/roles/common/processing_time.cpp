#include "roles/common/processing_time.h"

#include "format/content/payload/block_format.h"

namespace obt {
namespace {

// The lowest rates that were measured on a loaded machine.
constexpr double kBzip3BytesPerSecond = 4e6;
constexpr double kUnwrappedTextBytesPerSecond = 3e6;
constexpr double kS3CopyBytesPerSecond = 1e9;

constexpr std::uint64_t kUnwrappedTextFactor = 3;  // The size of a shard's text over that of its file.

}  // namespace

Duration estimate_processing_time(const ArchiveConfig& archive, const Manifest& manifest) {
  if (!manifest.content || manifest.content->compression != Compression::kBlocks) return 0s;
  const Content& content = *manifest.content;
  if (manifest.direction == Direction::kPush) {
    // A gateway that is behind its links copies the visible file from the base, but only on S3.
    const bool may_be_copied = content.can_be_base && archive.store.starts_with("s3://");
    return may_be_copied ? from_seconds(content.size_bytes / kS3CopyBytesPerSecond) : 0s;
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
