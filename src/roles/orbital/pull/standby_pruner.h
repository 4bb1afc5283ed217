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
  void handle_unreserved_pull(const Manifest& request);  // Its file does not fit.

 private:
  void schedule_deletion(const Manifest& request);
  JobAttempt prepare_deletion();
  void delete_older_files(const Manifest& request) const;  // Blocks.

  Catalog& catalog_;
  const PublishedFiles files_;
  std::map<std::string, Manifest> newest_requests_;   // By stream, until it is pruned.
  std::map<std::string, TransferId> unreserved_ids_;  // By stream: the last one that was handled.
  bool has_new_request_ = false;                      // Since the last attempt began.
  RetriedJob job_;
};

}  // namespace obt
