// Gets a station's last signals to an orbital node after a cutoff, through the stations of its next contacts.
#pragma once

#include "custody/ledger/bundle_receiver.h"
#include "custody/ledger/signal_sender.h"

namespace obt {

class SignalMerger {
 public:
  SignalMerger(NodeContext& context, PeerTable& peers, MessageRouter& router, SignalSender& signals,
               BundleReceiver& receiver);

  void record_change(const CustodyEntry& entry);  // What this station would signal for `entry` has changed.
  void handle_contact_change(NodeId peer, ContactState state);

 private:
  void post_signals();

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  SignalSender& signals_;
  std::map<NodeId, std::map<TransferId, MonotonicTime>> change_times_;  // Of changes that the node may lack.
  std::set<NodeId> unposted_nodes_;
  Timer post_timer_{context_.loop, [this] { post_signals(); }};
};

}  // namespace obt
