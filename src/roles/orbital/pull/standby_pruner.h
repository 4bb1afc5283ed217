// Deletes the checkpoints that newer ones of a standing request have replaced in the inbox.
#pragma once

#include "archive/files/published_files.h"
#include "base/core/retried_job.h"
#include "custody/messaging/node_context.h"

namespace obt {

class StandbyPruner {
 public:
  StandbyPruner(NodeContext& context, FileSystem& file_system, Catalog& catalog);

  void handle_visible_pull(const Manifest& request);

 private:
  JobAttempt prepare_deletion();

  Catalog& catalog_;
  const PublishedFiles files_;
  std::map<std::string, TransferId> newest_ids_;  // By stream, until it is pruned.
  RetriedJob job_;
};

}  // namespace obt
