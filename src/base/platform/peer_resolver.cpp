#include "base/platform/peer_resolver.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kAddressLifetime = 60s;
constexpr Duration kLookupRetryInterval = 5s;

}  // namespace

const SocketAddress* PeerResolver::find_address(NodeId peer) {
  Entry& entry = entries_[peer];
  if (entry.expiry <= loop_.get_time() && cluster_.find_node(peer)) refresh_address(peer, entry);
  return entry.address ? &*entry.address : nullptr;
}

void PeerResolver::expire_addresses() {
  for (auto& [peer, entry] : entries_) entry.expiry = {};
}

void PeerResolver::refresh_address(NodeId peer, Entry& entry) {
  const std::string& text = cluster_.get_peer_address(self_, peer);
  entry.expiry = MonotonicTime::max();
  if (text.empty()) return;  // A removed node has no address.
  try {
    entry.address = resolve_address(text, HostLookup::kNumericOnly, family_);
  } catch (const Error&) {
    const auto address = std::make_shared<SocketAddress>();
    loop_.submit_work(
        WorkLane::kArchive,
        [this, address, text] { *address = resolve_address(text, HostLookup::kBlocking, family_); },
        [this, address, &entry](const std::optional<Error>& error) {
          entry.expiry = loop_.get_time() + (error ? kLookupRetryInterval : kAddressLifetime);
          if (error) return spdlog::warn("{}", error->what());
          entry.address = *address;
        });
  }
}

}  // namespace obt
