// Visits the entries of the ledger in bounded batches, so that a long queue never blocks the loop.
#pragma once

#include "custody/ledger/ledger.h"

namespace obt {

class LedgerScan {
 public:
  static constexpr std::size_t kBatchEntryCount = 256;

  LedgerScan(EventLoop& loop, Ledger& ledger, Ledger::EntryHandler visitor);

  // Every entry that exists now is visited at least once from now on. The first batch of each orbital node is
  // visited before the call returns, unless a scan of that node is under way. Orbital nodes take turns.
  void start();
  void start(NodeId orbital_node);

 private:
  struct Progress {
    std::optional<TransferId> last_id;
    bool is_repeat_due = false;
  };

  void visit_batch(NodeId orbital_node);
  void continue_scans();

  Ledger& ledger_;
  Ledger::EntryHandler visitor_;
  std::map<NodeId, Progress> scans_;
  NodeId last_node_ = kNoNode;
  Timer batch_timer_;
};

}  // namespace obt
