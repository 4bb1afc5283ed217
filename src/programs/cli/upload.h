// Opens a file, a directory or standard input as the body of a request.
#pragma once

#include "api/http_message.h"
#include "api/local_body.h"
#include "base/core/file_system.h"
#include "format/content/tar_packer.h"

namespace obt {

struct Upload {
  std::string name;
  bool is_directory = false;
  std::optional<std::uint64_t> size_bytes;  // nullopt for a pipe.
  // If the source changes, it throws before it delivers the last byte, so the node discards the upload.
  ByteSource source;
  std::optional<LocalSource> local_source;  // The same bytes and checks, for a node on this machine.
};

Upload open_upload(const Path& path);  // "-" is standard input.

// Otherwise a plain body is faster, because a Unix socket buffers little.
bool has_mostly_large_files(const TarPacker& packer);
// LocalSource::write_parts for a directory.
void write_archive_parts(const TarPacker& packer, const ByteSink& write_bytes,
                         const FileRangeSink& write_file);

}  // namespace obt
