// Takes fragments and manifests into custody.
#pragma once

#include "custody/ledger/active_senders.h"
#include "custody/ledger/signal_sender.h"

namespace obt {

class BundleReceiver {
 public:
  BundleReceiver(NodeContext& context, const LinkLayer& link, MessageRouter& router, Ledger& ledger,
                 SignalSender& signals);

  void handle_bundle(NodeId peer, const Buffer& bundle);
  void handle_partial_bundle(NodeId peer, const PartialBundle& bundle);
  void handle_fragment(NodeId peer, Fragment fragment);
  // Verifies the signatures on a worker, merges the valid manifests into the ledger, then calls back.
  void receive_manifests(NodeId peer, std::vector<Manifest> manifests, std::function<void()> callback);

  // The number of peers that have sent a fragment of a push in the last second, `peer` included.
  std::size_t count_active_senders(NodeId peer) const;

  ObserverList<NodeId, CustodyEntry&, Range> stored_observers;
  ObserverList<CustodyEntry&, const Manifest&> reply_observers;  // A verified reply to a pull.

  ObserverList<NodeId, ByteView> plan_observers;

 private:
  // Checks the fields, and that the signer may issue this manifest; not the signature.
  bool is_authorized_manifest(const Manifest& manifest) const;
  bool has_room_for_entry(NodeId orbital_node) const;
  bool is_valid_hop(NodeId peer, NodeId orbital_node, bool is_toward_orbit) const;
  void handle_document(NodeId peer, const Document& document);
  void handle_write_outcome(NodeId peer, const PayloadDescriptor& descriptor, PayloadTag tag, Range range,
                            WriteOutcome outcome);
  void reject_fragment(NodeId peer, const PayloadDescriptor& descriptor, PayloadTag tag, Range range);
  void confirm_work(NodeId peer);
  void handle_invalid_signature(NodeId peer, const PayloadDescriptor& transfer);
  void accept_manifest(NodeId peer, const Manifest& manifest);

  NodeContext& context_;
  const LinkLayer& link_;
  MessageRouter& router_;
  Ledger& ledger_;
  SignalSender& signals_;
  mutable ActiveSenders push_senders_;
  std::map<NodeId, std::size_t> unverified_manifest_counts_;  // By peer.
  std::map<NodeId, std::uint64_t> unconfirmed_work_counts_;
};

// The limit on an orbital node's transfers that are not final.
inline constexpr std::size_t kMaximumEntryCount = 500'000;

}  // namespace obt
