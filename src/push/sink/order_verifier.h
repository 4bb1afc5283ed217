// Proves that a push which does not descend from the last visible file of its stream was accepted after that
// file. A push without such a proof fails instead of appearing out of order: journal/stream-forks.md.
#pragma once

#include "transfer/gateway/failure_detector.h"

namespace obt {

class OrderVerifier {
 public:
  OrderVerifier(CustodyAgent& agent, SourceTracker& sources, FailureDetector& failures);

  // See PublisherClient::verify_order(). If necessary it asks the orbital node, and the ledger then announces
  // a change of the entry.
  bool verify_order(const TransferId& id, const TransferId& visible_id);
  // Call it before a visible push is released, so that the next branch needs no further contact.
  void record_proofs(const CustodyEntry& visible_entry);

 private:
  enum class Verdict { kUnknown, kProven, kUnprovable };

  struct Comparison {
    TransferId visible_id;
    Verdict verdict = Verdict::kUnknown;
  };

  Verdict compare_transfers(const CustodyEntry& entry, const TransferId& visible_id,
                            bool is_visible_orphaned) const;
  void send_queries(NodeId orbital_node);
  void handle_signal(NodeId node, const CustodySignal& signal);

  CustodyAgent& agent_;
  const SourceTracker& sources_;
  FailureDetector& failures_;
  std::map<TransferId, Comparison> comparisons_;
};

}  // namespace obt
