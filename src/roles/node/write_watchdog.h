// Notices that a node's own disk takes no more writes, because it is full or does not respond.
#pragma once

#include "custody/ledger/ledger.h"

namespace obt {

class WriteWatchdog {
 public:
  WriteWatchdog(NodeContext& context, Ledger& ledger);

  bool is_disk_writable() const { return is_writable_; }

  ObserverList<> writability_observers;

 private:
  void check_disk();

  NodeContext& context_;
  bool is_writable_ = true;
  bool has_uncommitted_changes_ = false;
  std::optional<MonotonicTime> commit_start_time_;
  MonotonicTime recovery_time_;
  Timer check_timer_{context_.loop, [this] { check_disk(); }};
};

}  // namespace obt
