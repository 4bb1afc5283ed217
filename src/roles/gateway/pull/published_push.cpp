#include "roles/gateway/pull/published_push.h"

#include "archive/status/status_text.h"

namespace obt {

std::optional<Content> find_published_push(const PublishedFiles& files, const RestorePath& path) {
  const std::optional<TransferStatus> file = files.find_push(path);
  if (!file || file->is_deleted || file->state != TransferState::kVisible) return std::nullopt;
  const Content& pushed = *file->content;
  return Content{.size_bytes = pushed.size_bytes,
                 .sha256 = pushed.sha256,
                 .is_directory = pushed.is_directory,
                 .payload_bytes = pushed.size_bytes,
                 .payload_sha256 = pushed.sha256,
                 .origin = format_file_key(*file),
                 .can_be_base = pushed.can_be_base || pushed.base,
                 .group_member = path.step_rank ? pushed.group_member : std::nullopt};
}

}  // namespace obt
