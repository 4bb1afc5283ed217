#include "roles/station/push/signal_merger.h"

#include <ranges>

namespace obt {
namespace {

constexpr Duration kPostInterval = 200ms;
// A signal sent in a contact that stayed open this long afterwards has arrived.
constexpr Duration kSignalDeliveryTime = 4s;
constexpr std::size_t kMaximumPostedTransfers = 2048;

}  // namespace

SignalMerger::SignalMerger(NodeContext& context, PeerTable& peers, MessageRouter& router,
                           SignalSender& signals, BundleReceiver& receiver)
    : context_(context), peers_(peers), router_(router), signals_(signals) {
  receiver.stored_observers.add_observer([this](NodeId peer, const CustodyEntry& entry, Range) {
    if (peer == entry.orbital_node) record_change(entry);
  });
}

void SignalMerger::handle_contact_change(NodeId peer, ContactState state) {
  if (state == ContactState::kOpen || !change_times_.contains(peer)) return;
  unposted_nodes_.insert(peer);
  post_timer_.arm_after(0s);
}

void SignalMerger::record_change(const CustodyEntry& entry) {
  auto& change_times = change_times_[entry.orbital_node];
  change_times[entry.id] = context_.get_time();
  if (change_times.size() > kMaximumPostedTransfers) change_times.erase(change_times.begin());
  signals_.schedule_signal(entry.orbital_node, entry.id);
  unposted_nodes_.insert(entry.orbital_node);
  post_timer_.arm_after(kPostInterval);
}

void SignalMerger::post_signals() {
  for (const NodeId orbital_node : std::exchange(unposted_nodes_, {})) {
    auto& change_times = change_times_[orbital_node];
    // The node sends its status once it hears this station, so there is none while the uplink is dead.
    if (peers_.find_status(orbital_node) != nullptr) {
      std::erase_if(change_times, [&](const auto& item) {
        return context_.get_time() - item.second > kSignalDeliveryTime;
      });
      continue;
    }
    const auto ids = change_times | std::views::keys;
    signals_.prepare_signal(
        orbital_node, std::vector(ids.begin(), ids.end()),
        [this, orbital_node](const CustodySignal& signal) { router_.post_message(orbital_node, signal); });
  }
}

}  // namespace obt
