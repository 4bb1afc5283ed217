// Opens a file, a directory or standard input as the body of a request.
#pragma once

#include "api/http_message.h"
#include "base/core/file_system.h"

namespace obt {

struct Upload {
  std::string name;
  bool is_directory = false;
  std::optional<std::uint64_t> size_bytes;  // nullopt for a pipe.
  // If the source changes, it throws before it delivers the last byte, so the node discards the upload.
  ByteSource source;
};

Upload open_upload(const Path& path);  // "-" is standard input.

}  // namespace obt
