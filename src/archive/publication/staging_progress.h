// Lets a restarted node continue the staging of a large file. Each unfinished one has a file in the node's
// data directory. Losing it costs only time.
#pragma once

#include "archive/publication/part_pipeline.h"

namespace obt {

struct StagingProgress {
  std::string staging_name;
  ObjectDescriptor descriptor;
  Sha256Digest payload_sha256{};
  VerifiedParts parts;
  Bytes writer_state;  // Covers at least `parts`.
  // Empty unless `descriptor` is of a base, and the visible file is written beside it.
  Bytes visible_writer_state;
  std::string visible_key;

  OBT_FIELDS(staging_name, descriptor, payload_sha256, parts, writer_state, visible_writer_state, visible_key)
};

// Methods block and are thread-safe. They log errors instead of throwing them.
class StagingProgressStore {
 public:
  StagingProgressStore(FileSystem& file_system, const Path& data_directory)
      : file_system_(file_system), directory_(data_directory / "staging-progress") {}

  void save_progress(const StagingProgress& progress) const;
  std::vector<StagingProgress> load_progress(const Sha256Digest& payload_sha256) const;
  void remove_progress(const std::string& staging_name) const;
  std::vector<std::string> list_staging_names() const;

 private:
  void visit_file_names(const std::function<void(const std::string&)>& visitor) const;

  FileSystem& file_system_;
  Path directory_;
};

}  // namespace obt
