// Lists each file below recovered/ as a problem, until an operator deletes it.
#pragma once

#include "messaging/node_context.h"
#include "object_store/object_store.h"

namespace obt {

class RecoveredFiles {
 public:
  RecoveredFiles(NodeContext& context, std::shared_ptr<ObjectStore> store);

  void schedule_listing();  // Call it when a push has been recovered.

 private:
  void list_files();
  void report_files(const std::vector<std::string>& keys);

  NodeContext& context_;
  std::shared_ptr<ObjectStore> store_;
  std::vector<std::string> keys_;  // Sorted.
  bool is_listing_ = false;
  Timer listing_timer_{context_.loop, [this] { list_files(); }};
};

}  // namespace obt
