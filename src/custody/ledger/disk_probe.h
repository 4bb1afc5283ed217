// Detects that a ground node's own disk completes no commit, and tells its peers. Such a node cannot withdraw
// its claims, because every custody signal needs a commit.
#pragma once

#include "custody/ledger/signal_sender.h"

namespace obt {

class DiskProbe {
 public:
  DiskProbe(NodeContext& context, PeerTable& peers, Ledger& ledger, SignalSender& signals);

 private:
  void start_probe();
  void set_disk_failed(bool has_failed);

  NodeContext& context_;
  PeerTable& peers_;
  const Ledger& ledger_;
  SignalSender& signals_;
  bool is_committing_ = false;
  Timer probe_timer_{context_.loop, [this] { start_probe(); }};
  Timer failure_timer_{context_.loop, [this] { set_disk_failed(true); }};
};

// Writes a record to the node's own disk, and calls back once it is durable.
void commit_probe_record(NodeContext& context, std::function<void()> callback);

inline constexpr ProblemKind kDiskUnwritable{"disk_unwritable", Severity::kCritical};
inline constexpr Duration kDiskFailureTimeout = 10s;

}  // namespace obt
