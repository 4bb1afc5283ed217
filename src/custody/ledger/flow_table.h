// The outbound flow to each peer.
#pragma once

#include "custody/ledger/outbound_flow.h"

namespace obt {

class FlowTable {
 public:
  FlowTable(NodeContext& context, LinkLayer& link, MessageRouter& router, Ledger& ledger);

  OutboundFlow& get_flow(NodeId peer);

  ObserverList<const CustodyEntry&, Range> sent_observers;  // The range was handed to a link.

 private:
  NodeContext& context_;
  LinkLayer& link_;
  MessageRouter& router_;
  Ledger& ledger_;
  std::map<NodeId, OutboundFlow> flows_;
};

}  // namespace obt
