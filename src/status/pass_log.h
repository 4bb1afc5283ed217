// The recent actual space contacts of one node, or those that stations reported to a gateway.
#pragma once

#include "custody/bundle_receiver.h"
#include "custody/claim_tracker.h"
#include "status/fleet_records.h"

namespace obt {

class PassLog {
 public:
  using History = std::map<std::tuple<WallTime, NodeId, NodeId>, PassRecord>;  // By start, node and station.

  PassLog(NodeContext& context, LinkLayer& link, PeerTable& peers, BundleReceiver& receiver,
          ClaimTracker& claims);

  void merge_pass(const PassRecord& pass);
  std::vector<PassRecord> list_passes() const;
  WallTime get_history_start() const { return history_start_; }
  // The open passes, and those that have closed since the previous call.
  std::vector<PassRecord> take_updates();

 private:
  void handle_contact_state(NodeId peer, ContactState state);
  void count_bytes(NodeId peer, Direction direction, std::uint64_t size_bytes);
  void append_open_passes(std::vector<PassRecord>& passes) const;

  NodeContext& context_;
  LinkLayer& link_;
  std::map<NodeId, PassRecord> open_passes_;
  History history_;
  WallTime history_start_;  // The latest end of a pass that was dropped from history_.
  std::vector<PassRecord> unreported_passes_;
};

}  // namespace obt
