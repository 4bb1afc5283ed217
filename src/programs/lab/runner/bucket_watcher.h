// Sees pushes appear in an S3 store by polling its listings. Thread-safe.
#pragma once

#include <set>

#include "archive/object_store/object_store.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/system_random.h"
#include "programs/lab/analysis/observation.h"
#include "programs/lab/runner/run_clock.h"

namespace obt {

class BucketWatcher {
 public:
  BucketWatcher(const ClusterConfig& cluster, RunClock& clock);  // Throws if the store has visible files.

  void poll_bucket();  // Blocks until the clock stops.
  std::set<std::size_t> get_visible_rows() const;
  void collect_files(Observation& observation);  // After poll_bucket(): lists once more, and hashes.

 private:
  void scan_key(const std::string& key, std::size_t depth);
  void record_object(const std::string& key);

  const ClusterConfig& cluster_;
  RunClock& clock_;
  PosixFileSystem file_system_;
  SystemRandom random_;
  std::shared_ptr<ObjectStore> store_;
  std::set<std::string> seen_sequence_keys_;
  std::vector<ObservedFile> files_;  // `path` is the key.
  std::vector<std::string> unexpected_paths_;
  mutable std::mutex mutex_;  // Guards visible_rows_.
  std::set<std::size_t> visible_rows_;
};

}  // namespace obt
