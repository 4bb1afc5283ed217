// Reports each stream whose newest file has vanished from the store without a recorded deletion.
#pragma once

#include "archive/files/published_files.h"
#include "base/core/retried_job.h"

namespace obt {

inline constexpr ProblemKind kNewestFileVanished{"newest_file_vanished", Severity::kCritical};

class VanishedFileMonitor {
 public:
  // is_catalog_current() is false from the start of an epoch until the catalog is compared with the logs.
  VanishedFileMonitor(EventLoop& loop, ProblemRegistry& problems, PublishedFiles files,
                      std::string gateway_name, std::function<bool()> is_catalog_current);

 private:
  JobAttempt prepare_check();
  std::vector<TransferStatus> check_next_streams();  // Blocks.
  void report_files(std::vector<TransferStatus> files);

  ProblemRegistry& problems_;
  PublishedFiles files_;
  std::string gateway_name_;
  std::function<bool()> is_catalog_current_;
  std::vector<CatalogStream> unchecked_streams_;
  std::vector<TransferStatus> vanished_files_;
  RetriedJob job_;
};

}  // namespace obt
