// Lists each file below recovered/ as a problem, until an operator deletes it.
#pragma once

#include "archive/object_store/object_store.h"
#include "base/core/retried_job.h"
#include "custody/messaging/node_context.h"

namespace obt {

class RecoveredFiles {
 public:
  RecoveredFiles(NodeContext& context, std::shared_ptr<ObjectStore> store);

  void schedule_listing();  // Call it when a push has been recovered.

 private:
  JobAttempt prepare_listing();
  void report_files(const std::vector<std::string>& keys);

  NodeContext& context_;
  std::shared_ptr<ObjectStore> store_;
  std::vector<std::string> keys_;  // Sorted.
  RetriedJob listing_job_{
      context_.loop, context_.problems, {.subject = kRecoveredKey, .action = "list recovered/"}, [this] {
        return prepare_listing();
      }};
};

}  // namespace obt
