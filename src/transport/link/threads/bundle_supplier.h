// The engine's view of the contacts. It takes bundles from the client up to each BundleQueue's supply limit.
//
// That view lags behind the link threads, so a call to them names the contact that it is meant for.
#pragma once

#include <set>
#include <unordered_map>

#include "transport/link/threads/bundle_queue.h"

namespace obt {

class BundleSupplier {
 public:
  using BundleSink = std::function<void(const LinkStatus& contact, QueuedBundle bundle)>;

  BundleSupplier(EventLoop& loop, LinkClient& client, BundleSink queue_bundle);

  void handle_contact_state(const LinkStatus& status);
  void handle_supply_limit(NodeId peer, SupplyLimit limit);
  void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome);
  void notify_bundle_ready(NodeId peer);
  LinkStatus get_notified_status(NodeId peer) const;  // As of the client's last handle_contact_state().

 private:
  struct Contact {
    LinkStatus status;
    std::uint64_t supplied_bytes = 0;
    SupplyLimit limit;
    int urgency = 0;                    // Of the last bundle.
    std::uint64_t overtaken_bytes = 0;  // Queued behind the bundles of that urgency.
    bool may_have_bundle = true;
    std::set<std::uint64_t> outstanding_tokens;
  };

  void schedule_supply(const Contact& contact);
  void update_urgency(Contact& contact);
  void supply_bundles(Contact& contact);

  LinkClient& client_;
  BundleSink queue_bundle_;
  std::unordered_map<NodeId, Contact> contacts_;  // Never erased, so references outlast callbacks.
  std::set<NodeId> due_peers_;
  Timer supply_timer_;
};

}  // namespace obt
